"""What the trial's witness, tools/witness.py, has seen of the host."""
import atexit
import contextlib
import functools
import importlib.util
import os
from pathlib import Path

_spec = importlib.util.spec_from_file_location(
    "witness", Path(__file__).resolve().parents[3] / "tools/witness.py")
witness = importlib.util.module_from_spec(_spec)
_spec.loader.exec_module(witness)


def run_urgently(priority, thread=0):
    """Gives a thread real-time priority, where this user may."""
    with contextlib.suppress(PermissionError, ProcessLookupError):
        os.sched_setscheduler(thread, os.SCHED_FIFO, os.sched_param(priority))


@functools.cache
def own_record():
    """A script that runs under no witness starts its timers here."""
    if path := os.environ.get("LEASH_WITNESS"):
        return witness.Record(path)
    timers = contextlib.ExitStack()
    atexit.register(timers.close)
    return timers.enter_context(witness.watching())


def needs_calm(start, end):
    """One stall between these times voids the trial. Call it whatever came of them."""
    own_record().add("delicate", 0, start, end)


class Stalls:
    """For a test that leaves out only those of its own samples that met a stall."""

    def __init__(self):
        self.record = own_record()

    def _suspects(self):
        return [one for one in self.record.spans("late") if one[1] - one[0] > witness.SUSPECT_S]

    def any(self, start, end):
        return any(began <= end and ended >= start for began, ended, _ in self._suspects())

    def may_have_cost(self, tick):
        """Whether the cores were held up enough about that time, in one stall or in several."""
        return sum(ended - began for began, ended, _ in self.record.spans("late")
                   if began <= tick + 0.02 and ended >= tick - 0.02) > witness.SUSPECT_S

    def longest_calm(self, start, end):
        """The most seconds on end in which no core was held up."""
        longest = 0
        for began, ended, _ in [*self._suspects(), (end, end, 0)]:
            longest, start = max(longest, min(began, end) - start), max(start, ended)
        return longest
