#!/usr/bin/python3 -IS
"""Runs a command that needs a calm host, and lets bare timers decide whether the trial counts.

A trial in which the host stalled is void, whether it passed or failed, and is made again. A crash
or a broken promise fails any trial. The status is that of the first trial that counts. If none
does it is 77, and the last line says so. journal/host-witness.md gives the reasons for the rule.

Usage: tools/witness.py [--cores COUNT] COMMAND...     The command gets two cores by default.
"""
import bisect
import contextlib
import gc
import math
import os
import re
import select
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator

# Above Leash's 40, and the 50 that a test gives a robot's program. So neither can delay a timer.
PRIORITY = 60
PERIOD_S = 0.003
RECORDED_S = 0.002  # A few of these in a row cost a tick, as one long stall does.
SUSPECT_S = 0.007  # A timer misses up to a period of each stall, and may miss one just beside it.
STALL_S = 0.012  # A shorter one, alone, costs no tick.
LONGEST_STALL_S = 0.03
WINDOW_S, MOST_LOST_S = 2, 0.1  # To stalls of any length.
MOST_LOST_SHARE = 0.005  # Of the whole trial, to those over STALL_S.
HOGGED_S, LENT_S = 0.7, 0.06

TRIALS = 3
LATEST_TRIAL_S = 240  # After the first began.
LONGEST_VOID_S, LONGEST_LATE_VOID_S = 100, 15  # Before LEASH_RETRY_UNTIL, and after it.
CALM_S, WAIT_FOR_CALM_S = 1, 5
NO_VERDICT = 77
UNWATCHED = ("NO WITNESS: real-time priority is refused, so every trial counts, even if the host "
             f"stalls. Allow it with `ulimit -r {PRIORITY}`.")
# A failure with such words stands, however the host behaved.
BINDING = re.compile("BROKEN PROMISE|CRASHED|Sanitizer|runtime error: |terminate called|Assertion `"
                     "|Segmentation fault|Terminated by signal (4|6|7|8|11)\\b")
# The audit's words for a tick that the host may have cost, by stalls too short for these timers.
# Such a trial shows nothing either way, so it neither passes nor fails.
IN_DOUBT = b"missed amid short stalls"

Span = tuple[float, float, int]  # When it began and ended, and on which core.


def now() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def _set_priority(priority: int) -> bool:
    """Zero is that of ordinary programs."""
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO if priority else os.SCHED_OTHER,
                              os.sched_param(priority))
        return True
    return False


def may_watch() -> bool:
    """Whether this user may give a timer its priority. The caller is left an ordinary program."""
    is_allowed = _set_priority(PRIORITY)
    _set_priority(0)
    return is_allowed


class Record:
    """Lines of `KIND CORE BEGAN ENDED`, which timers and the trial itself append to one file."""

    def __init__(self, path: str) -> None:
        self.file = open(path, "a+b", buffering=0)

    def add(self, kind: str, core: int, began: float, ended: float) -> None:
        self.file.write(f"{kind} {core} {began} {ended}\n".encode())

    def spans(self, kind: str) -> list[Span]:
        text = os.pread(self.file.fileno(), os.fstat(self.file.fileno()).st_size, 0).decode()
        return sorted((float(began), float(ended), int(core))
                      for core, began, ended in re.findall(rf"{kind} (.+) (.+) (.+)\n", text))

    def stalls(self, over_s: float = STALL_S) -> list[Span]:
        """Once a real-time thread has hogged a core for a second, Linux lends it briefly to
        ordinary ones. That looks like a stall, but the hog may be Leash, so it is left out."""
        late = self.spans("late")
        hogged = [(start, end, core) for start, end, core in self.spans("starved")
                  if end - start - _lost(late, core, start, end) > HOGGED_S]
        return [(began, ended, core) for began, ended, core in late
                if ended - began > over_s and (ended - began > LENT_S or not any(
                    where == core and abs(began - end) < 1.2 for _, end, where in hogged))]

    def why_void(self, trial_s: float) -> str:
        """Empty if the trial counts."""
        every, stalls = self.stalls(0), self.stalls()
        for first, (began, _, core) in enumerate(every):
            window = every[first:bisect.bisect(every, (began + WINDOW_S,))]
            if (lost := _lost(window, core, began, began + WINDOW_S)) > MOST_LOST_S:
                return f"core {core} lost {lost * 1000:.0f} ms within {WINDOW_S} s"
        for began, ended, core in stalls:
            if ended - began > LONGEST_STALL_S:
                return f"core {core} stalled for {(ended - began) * 1000:.0f} ms"
        for core in {core for _, _, core in stalls}:
            if (lost := _lost(stalls, core, 0, math.inf)) > MOST_LOST_SHARE * trial_s:
                return f"core {core} lost {lost * 1000:.0f} ms in {trial_s:.1f} s"
        for start, end, _ in self.spans("delicate"):
            for began, ended, core in every:
                if ended - began > SUSPECT_S and began <= end and ended >= start:
                    return (f"core {core} stalled for {(ended - began) * 1000:.0f} ms at a "
                            "delicate moment")
        return "its own timers saw too many stalls" if self.spans("spoiled") else ""


def _lost(stalls: list[Span], core: int, start: float, end: float) -> float:
    return sum(max(0, min(ended, end) - max(began, start))
               for began, ended, where in stalls if where == core)


def _keep_time(record: Record, core: int, is_urgent: bool, ready: int, parent: int) -> None:
    gc.disable()
    os.setsid()  # So the ordinary timer has a share of the core to itself.
    os.sched_setaffinity(0, {core})
    _set_priority(PRIORITY if is_urgent else 0)
    kind, period, least = ("late", PERIOD_S, RECORDED_S) if is_urgent else ("starved", .1, HOGGED_S)
    due, is_last = now(), False
    os.close(ready)
    while not is_last and os.getppid() == parent:
        is_last = signal.sigtimedwait({signal.SIGTERM}, period) is not None
        woke = now()
        if woke - due - period > least:
            record.add(kind, core, due + period, woke)
        due = woke
    _set_priority(0)  # Freeing a large parent's pages would stall the trials beside this one.


@contextlib.contextmanager
def watching() -> Iterator[Record]:
    """Keeps timers on this process's cores. Each is a process, so that it shares no lock with the
    trial, and is in no group that a trial freezes. Children find the record by LEASH_WITNESS."""
    parent, timers = os.getpid(), []
    memory = os.memfd_create("leash-witness")
    record = Record(f"/proc/self/fd/{memory}")
    os.close(memory)
    started, ready = os.pipe()
    blocked = signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGTERM})
    for core in os.sched_getaffinity(0):
        for is_urgent in True, False:
            timers.append(os.fork())
            if timers[-1] == 0:
                try:
                    _keep_time(record, core, is_urgent, ready, parent)
                finally:
                    os._exit(0)
    signal.pthread_sigmask(signal.SIG_SETMASK, blocked)
    os.close(ready)
    os.read(started, 1)
    os.close(started)
    os.environ["LEASH_WITNESS"] = f"/proc/{parent}/fd/{record.file.fileno()}"
    try:
        yield record
    finally:
        del os.environ["LEASH_WITNESS"]
        for timer in timers:
            os.kill(timer, signal.SIGTERM)
        for timer in timers:
            os.waitpid(timer, 0)


def _wait_for_calm() -> None:
    """Otherwise a short test could spend all its trials in one bad spell."""
    with watching() as record:
        began = now()
        while now() < began + WAIT_FOR_CALM_S:
            if now() > max([began, *(ended for _, ended, _ in record.stalls())]) + CALM_S:
                return
            time.sleep(0.05)


def judge(trial: Callable[[Callable[[], bool]], tuple[str, bool]],
          say: Callable[[str], object]) -> str:
    """Makes trials until one counts. Each gives a word for its result, and whether that binds on
    any host. Returns nothing if the last trial's result stands, and otherwise why there is none.

    A trial may end itself once its argument says that it is void and has run too long.
    No trial is repeated after LEASH_RETRY_UNTIL, in seconds since 1970, which bounds a whole run.
    """
    if not may_watch():
        say(UNWATCHED)
        with watching():  # Some tests ask its timers about a moment of their own.
            trial(lambda: False)
        return ""
    until = float(os.environ.get("LEASH_RETRY_UNTIL", "inf"))
    latest = min(time.time() + LATEST_TRIAL_S, until)

    def is_hopeless() -> bool:
        patience_s = LONGEST_VOID_S if time.time() < until else LONGEST_LATE_VOID_S
        return now() > began + patience_s and bool(record.why_void(math.inf))

    for number in range(1, TRIALS + 1):
        with watching() as record:
            began = now()
            result, binds = trial(is_hopeless)
        if binds or not (why := record.why_void(now() - began)):
            return ""
        say(f"HOST STALLED in trial {number}, which {result}: {why}")
        if number == TRIALS or time.time() > latest:
            break
        _wait_for_calm()
    return f"NO VERDICT: the host stalled in every trial, of {number}. In the last, {why}."


def _confine(count: int) -> None:
    cores = sorted(os.sched_getaffinity(0))
    first = os.getpid() % len(cores)
    os.sched_setaffinity(0, (cores[first:] + cores[:first])[:count])


def _kill_session(leader: int) -> None:
    for process in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with contextlib.suppress(ProcessLookupError):
            if os.getsid(process) == leader:
                os.kill(process, signal.SIGKILL)


def main(command: list[str]) -> int:
    count, status = 2, 0
    if command[:1] == ["--cores"]:
        count, command = int(command[1]), command[2:]
    if not command or command[0].startswith("-"):
        print(__doc__, file=sys.stderr)
        return 2
    if "--gtest_list_tests" in command:  # CMake lists tests through their launcher.
        os.execvp(command[0], command)

    def trial(is_hopeless: Callable[[], bool]) -> tuple[str, bool]:
        nonlocal status
        said, is_cut_short = b"", False
        # Linux shares a core out by session, and the caller's may hold dozens of other jobs.
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, bufsize=0,
                              start_new_session=True) as run:
            assert run.stdout
            try:
                while not (is_cut_short := is_hopeless()):
                    if select.select([run.stdout], [], [], 1)[0]:
                        if not (more := run.stdout.read(1 << 16)):
                            break
                        said += more
                        sys.stdout.buffer.write(more)
                        sys.stdout.buffer.flush()
            except BaseException:
                os.killpg(run.pid, signal.SIGTERM)
                raise
            if is_cut_short:
                _kill_session(run.pid)
        if IN_DOUBT in said:
            Record(os.environ["LEASH_WITNESS"]).add("spoiled", 0, 0, 0)
        has_binding_words = bool(BINDING.search(said.decode(errors="replace")))
        status = run.returncode if run.returncode >= 0 else 128 - run.returncode
        if is_cut_short:
            return "was cut short", has_binding_words
        if status > 128:
            print(f"CRASHED: {command[0]} ended with status {status}", flush=True)
        return "failed" if status else "passed", status > 128 or status != 0 and has_binding_words

    for ending in signal.SIGTERM, signal.SIGHUP:
        signal.signal(ending, lambda number, _: sys.exit(128 + number))
    _confine(count)
    if no_verdict := judge(trial, lambda line: print(line, flush=True)):
        print(no_verdict)
        return NO_VERDICT
    return status


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
