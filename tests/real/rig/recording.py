"""A robot on the C++ library that records each command, and can be frozen at a chosen place.

Times are microseconds of CLOCK_BOOTTIME, and speeds are millionths of m/s or rad/s.
"""
import collections
import mmap
import os
import re
import struct
import subprocess
import time

from .basics import need, wait_for
from .models import Kserve, steady
from .robot import FRAME, HERE

# As in recording_robot.cpp.
COMMAND, LOSS, PAUSE, STALL, RENEWAL = range(1, 6)
BEFORE_DECISION, BEFORE_WRITE, AFTER_WRITE = range(1, 4)
ANY, RISING, FALLING, CRUISE = range(4)
ENTRIES, ENTRY = 1 << 16, struct.Struct("8q")
# When it reached the base, its speeds, its valid_until and its accept_by.
Command = collections.namedtuple("Command", "t v w until by")


def now_us():
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1000


def too_soon(first, second):
    """By how much `second` came sooner than its step needs at the default rates."""
    def needs(a, b, rise, fall):
        kept = min(max(b, min(a, 0)), max(a, 0))
        return abs(a - kept) / fall + abs(b - kept) / rise

    step = max(needs(first.v, second.v, 1.5, 4), needs(first.w, second.w, 3, 6))
    return step - (second.t - first.t)


def serve_as_told(site, seconds=0.1, slots=16):
    """Starts a server whose model plans what the instruction says, as in "v=0.4 w=0"."""
    def policy(inputs):
        told = dict(re.findall(r"(\w+)=(\S+)", inputs["prompt"][0].decode()))
        time.sleep(seconds)
        return {"actions": steady(float(told.get("v", 0)), float(told.get("w", 0)), steps=40)}

    return site.server(Kserve(policy).url, slots=slots)


class RecordingRobot:
    """One boot, parked. `limits` go in its config. The other keywords shape its base:

    renews=1                    it takes renewals
    says_left=1                 it answers left_at()
    hand_min_us, hand_max_us    it does too, and a command takes between these times to reach it
    """

    def __init__(self, site, limits=(), name="recorder", **options):
        self.site, self.name, self.log = site, name, site.folder / f"{name}.log"
        limits = {"base_timeout_ms": 0} | dict(limits)
        config = site.robot_config(name, limits="".join(f"{k} = {v}\n" for k, v in limits.items()))
        program = site.folder / "recording_robot"
        if not program.exists():
            site.compile(HERE / "recording_robot.cpp")
        memory = os.memfd_create("record")
        os.ftruncate(memory, ENTRIES * ENTRY.size)
        self.memory, self.read = mmap.mmap(memory, 0), []
        options["timeout_ms"] = limits["base_timeout_ms"]
        self.process = site.spawn(
            name, program, config, memory, *(f"{k}={v}" for k, v in options.items()),
            env={"FRAME": str(FRAME)}, stdin=subprocess.PIPE, bufsize=0, pass_fds=[memory])
        os.close(memory)

    def tell(self, *orders):
        """The robot obeys them in turn:

        task TEXT, stop 0|1        as the library's calls
        help [TEXT]                likewise, ask_for_help()
        sleep US, pause US         the orders wait; the whole process does
        aim PLACE TICK US SPEED    pause there, on the next such tick at that speed or more
        await US                   wait for that pause to strike, this long at most
        fail                       lose the next command that is not zero
        wedge US                   the driver is stuck, and then delivers the last that it was given
        quick                      one braking command below 0.8 m/s takes only 0.1 ms
        """
        self.process.stdin.write("".join(f"{order}\n" for order in orders).encode())

    def entries(self, kind):
        while len(self.read) < ENTRIES:
            at = len(self.read) * ENTRY.size
            if not self.memory[at]:
                break
            self.read.append(ENTRY.unpack_from(self.memory, at))
        return [entry[1:] for entry in self.read if entry[0] == kind]

    def commands(self, kind=COMMAND):
        return [Command(*entry[:5]) for entry in self.entries(kind)]

    def speed(self):
        last = self.commands()[-1:]
        return abs(last[0].v) if last and now_us() - last[0].t < 40000 else 0

    def reaches(self, speed, seconds=30):
        need(wait_for(lambda: self.speed() == speed, seconds),
             f"{self.name} did not reach {speed}: {self.said()}")

    def tick_start(self, t):
        """Of the tick that t falls in. The first command is zero, and valid for two periods."""
        return t - (t - self.commands()[0].until) % 20000

    def stalled(self, start, end):
        """The longest stall that the bare timer saw between these times."""
        return max((b - a - 1000 for a, b, *_ in self.entries(STALL) if b >= start and a <= end),
                   default=0)

    def unasked_stall(self, start, end):
        """The same, but for the pauses that the robot was told to make."""
        pauses = self.entries(PAUSE)
        return max((b - a - 1000 - sum(max(0, min(b, q) - max(a, p)) for p, q, *_ in pauses)
                    for a, b, *_ in self.entries(STALL) if b >= start and a <= end), default=0)

    def strike(self, place, tick, us, speed=0, seconds=4, alone=True):
        """Pauses the process at that place of the next such tick. Gives the commands before and
        after the pause began, or None if it missed or, if it must be `alone`, met a stall."""
        count = len(self.entries(PAUSE))
        self.tell(f"aim {place} {tick} {us} {speed}")
        if not wait_for(lambda: len(self.entries(PAUSE)) > count, seconds):
            return self.tell("aim 0 0 0 0")
        time.sleep(0.45)
        began, ended = self.entries(PAUSE)[-1][:2]
        commands = self.commands()
        others = max(self.stalled(began - 40000, began - 1100),
                     self.stalled(ended + 1100, ended + 40000))
        if ended - began < us + 500 and (others < 700 or not alone):
            return [c for c in commands if c.t <= began], [c for c in commands if c.t > began]

    def exit(self):
        self.process.stdin.close()
        return self.process.wait(30)

    def said(self):
        return self.site.said(self.name)
