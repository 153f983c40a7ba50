#!/usr/bin/python3 -IS
"""Takes its cores away at random moments, as a hypervisor does: all together, or each --apart.

It outranks everything, so confine it to the cores of the tests that it is meant for.

Usage: tools/stall.py [--apart] STALL_MS[-LONGEST_MS] SHARE SECONDS [SEED]
Example: taskset -c 2-3 tools/stall.py 25 0.1 60     25 ms stalls, a tenth of the time, for a minute
"""
import os
import random
import sys
import time

PRIORITY = 70  # Above the timers of witness.py.


def main() -> None:
    is_apart = sys.argv[1:2] == ["--apart"]
    try:
        lengths, *numbers = sys.argv[1 + is_apart:]
        least_ms, most_ms = map(float, lengths.split("-") if "-" in lengths else [lengths] * 2)
        share, seconds, seed = map(float, [*numbers, "1"][:3])
    except ValueError:
        sys.exit(__doc__)
    if not (0 < least_ms <= most_ms <= 5000 and 0 < share <= 0.9):
        sys.exit("A stall lasts up to 5,000 ms, and the share is over 0 and at most 0.9.")
    try:
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(PRIORITY))
    except PermissionError:
        sys.exit(f"This needs real-time priority. Allow it with `ulimit -r {PRIORITY}`.")
    began, parent = time.monotonic(), os.getpid()
    own, *others = os.sched_getaffinity(0)
    core = next((core for core in others if os.fork() == 0), own)
    os.sched_setaffinity(0, {core})
    dice, at = random.Random(f"{seed} {core}" if is_apart else seed), began
    rate = share / (1 - share) / ((least_ms + most_ms) / 2000)
    while (at := at + dice.expovariate(rate)) < began + seconds:
        time.sleep(max(0, at - time.monotonic()))
        if parent not in (os.getpid(), os.getppid()):  # Ending the first process ends all.
            return
        at += (dice.uniform(least_ms, most_ms) if least_ms < most_ms else most_ms) / 1000
        while time.monotonic() < at:
            pass


if __name__ == "__main__":
    main()
