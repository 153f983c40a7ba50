"""Bare timers, which show when the host held up this test's cores.

As a program, this is one of them: stalls.py CORE FILE PRIORITY
"""
import contextlib
import os
import sys
import time

# A shorter stall costs no tick.
LEAST_S = 0.008


def now():
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def run_urgently(priority, thread=0):
    """Gives a thread real-time priority, where this user may."""
    with contextlib.suppress(PermissionError, ProcessLookupError):
        os.sched_setscheduler(thread, os.SCHED_FIFO, os.sched_param(priority))


class Stalls:
    def __init__(self, site, priority=41):
        """At a real-time priority of 0 the timers wait with ordinary programs, so a busy host
        counts too."""
        self.file = site.write("stalls", "")
        for core in os.sched_getaffinity(0):
            site.spawn("timer", sys.executable, "-I", __file__, core, self.file, priority)

    def _spans(self, start, end):
        spans = (map(float, line.split()) for line in self.file.read_text().splitlines())
        return sorted((began, ended) for began, ended in spans if began <= end and ended >= start)

    def any(self, start, end):
        return bool(self._spans(start, end))

    def longest_calm(self, start, end):
        """The most seconds on end in which no core was held up."""
        longest = 0
        for began, ended in [*self._spans(start, end), (end, end)]:
            longest, start = max(longest, began - start), max(start, ended)
        return longest


if __name__ == "__main__":
    os.sched_setaffinity(0, {int(sys.argv[1])})
    if priority := int(sys.argv[3]):
        run_urgently(priority)
    with open(sys.argv[2], "a", buffering=1) as file:
        last = now()
        while True:
            time.sleep(0.001)
            before, last = last, now()
            if last - before > LEAST_S:
                print(before, last, file=file)
