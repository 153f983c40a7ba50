"""The keeper as firmware under QEMU, behind a line that a test can spoil.

The firmware traces what its wheels get by its own clock, which runs on through any stall of the
host. So a stall can delay a sample, but cannot make one wrong.

A real chip and its wire wait for no other program. So QEMU and the thread that carries the line run
at real-time priority, just under the robot's own urgent threads.
"""
import collections
import contextlib
import heapq
import itertools
import os
import select
import socket
import struct
import subprocess
import sys
import threading
import tty

from .basics import ROOT, HostStalled, free_port, need, now, run, wait_for
from .stalls import Stalls, run_urgently
from .verdicts import promise

PRIORITY = 20
# In this time a robot that a slow link has halted is free again, and at its top speed.
CALM_S = 3
# `at` is no earlier than the truth, on the robot's clock. `taken` numbers a command, or is 0.
Sample = collections.namedtuple("Sample", "at boot clock taken v w")
Command = collections.namedtuple("Command", "sent boot number v w runs_out")
COMMAND, REPORT, RUN_OUT, EASE, TRACED = 0x12, 0x14, 0x15, 0x16, struct.Struct("<xIqIii")
# For Site.robot().
SETUP = """
make_base = leash.keeper_base
def odometry():
    global x, y, yaw, v, w
    if read := robot.odometry():
        x, y, yaw, v, w = read.x_m, read.y_m, read.yaw_rad, read.linear_m_s, read.angular_rad_s
"""


def fields(frame):
    """Undoes COBS."""
    coded, plain = frame.strip(b"\0"), b""
    while coded:
        plain, coded = plain + coded[1:coded[0]] + b"\0", coded[coded[0]:]
    return plain[:-5]


def at_once(frame):
    return [(0, frame)]


class Firmware:
    """`config` is the table for the robot's config. `down` and `up` say what becomes of each frame
    to and from the keeper, as a list of (seconds of delay, bytes). Each command is sent twice, and
    `is_copy` tells them whether the frame is the second."""

    def __init__(self, site, medium="serial", edit=("", "")):
        self.site, self.down, self.up = site, at_once, at_once
        self.commands, self.traced, self.offsets, self.replugging = [], [], {}, False
        self.is_copy, self.copied = False, set()
        example = ROOT / "examples/keeper"
        site.write("firmware.c", (example / "stm32f405.c").read_text().replace(*edit))
        run("arm-none-eabi-gcc", "-std=c99", "-pedantic", "-Wall", "-Wextra", "-Wconversion",
            "-Werror", "-mcpu=cortex-m4", "-mthumb", "-Os", "-nostdlib", "-ffreestanding",
            "-I", ROOT / "src/keeper", "-T", example / "stm32f405.ld", "firmware.c", "-lgcc",
            "-o", "firmware.elf", cwd=site.folder)
        self.chip, theirs = socket.socketpair()
        self.process = site.spawn(
            "qemu", "qemu-system-arm", "-M", "netduinoplus2", "-display", "none", "-nodefaults",
            "-chardev", f"socket,id=line,fd={theirs.fileno()}", "-serial", "chardev:line",
            "-serial", "file:firmware.trace", "-monitor", "stdio", "-kernel", "firmware.elf",
            pass_fds=[theirs.fileno()], stdin=subprocess.PIPE, bufsize=0)
        theirs.close()
        self.udp = self.board = None
        if medium == "udp":
            self.udp = socket.socket(type=socket.SOCK_DGRAM)
            self.udp.bind(("127.0.0.1", free_port()))
            self.port = self.udp.fileno()
            self.config = f'[keeper]\nudp = "127.0.0.1:{self.udp.getsockname()[1]}"\n'
        else:
            self._plug()
            self.config = '[keeper]\nserial = "tty"\n'
        self.stalls = Stalls()
        # By default, the line would wait 5 ms for the test's own threads after each system call.
        sys.setswitchinterval(0.0001)
        threading.Thread(target=self._carry, daemon=True).start()
        need(wait_for(lambda: self.offsets, 30), f"the firmware is silent: {site.said('qemu')}")
        for thread in os.listdir(f"/proc/{self.process.pid}/task"):
            run_urgently(PRIORITY, int(thread))
        self.trace, self.unread = open(site.folder / "firmware.trace", "rb", buffering=0), b""

    def _plug(self):
        self.port, self.held_open = os.openpty()
        tty.setraw(self.held_open)
        os.set_blocking(self.port, False)
        (self.site.folder / "tty").unlink(missing_ok=True)
        (self.site.folder / "tty").symlink_to(os.ttyname(self.held_open))

    def _from_board(self):
        if not self.udp:
            return os.read(self.port, 4096)
        data, self.board = self.udp.recvfrom(4096)
        return data

    def _to_board(self, frame):
        with contextlib.suppress(BlockingIOError):
            if not self.udp:
                os.write(self.port, frame)
            elif self.board:
                self.udp.sendto(frame, self.board)

    def _note(self, plain):
        if len(plain) == 29 and plain[0] in (COMMAND, RUN_OUT, EASE):
            boot, _, number, v, w = struct.unpack_from("<3I2i", plain, 1)
            self.is_copy = any(last[1:3] == (boot, number) for last in self.commands[-1:])
            if self.is_copy:
                self.copied.add((boot, number))
            else:
                self.commands.append(
                    Command(now(), boot, number, v / 1e6, w / 1e6, plain[0] == RUN_OUT))
        elif len(plain) == 40 and plain[0] == REPORT:
            boot, clock = (int.from_bytes(part, "little") for part in (plain[1:5], plain[5:11]))
            offset = now() - clock / 1e6
            self.offsets[boot] = min(self.offsets.get(boot, offset), offset)

    def _carry(self):
        run_urgently(PRIORITY + 1)
        waiting, order, rests = [], itertools.count(), {True: b"", False: b""}
        with contextlib.suppress(OSError):
            while self.process.poll() is None:
                wait = min(0.1, max(0, waiting[0][0] - now())) if waiting else 0.1
                for end in select.select([self.chip, self.port], [], [], wait)[0]:
                    up = end is self.chip
                    data = self.chip.recv(4096) if up else self._from_board()
                    *whole, rests[up] = (rests[up] + data).split(b"\0")
                    for frame in (b"\0" + part + b"\0" for part in whole if part):
                        self._note(fields(frame))
                        for delay, spoilt in (self.up if up else self.down)(frame):
                            heapq.heappush(waiting, (now() + delay, next(order), up, spoilt))
                while waiting and waiting[0][0] <= now():
                    _, _, up, frame = heapq.heappop(waiting)
                    (self._to_board if up else self.chip.sendall)(frame)
                if self.replugging:
                    old = self.port, self.held_open
                    self._plug()
                    for end in old:
                        os.close(end)
                    self.replugging = False

    def monitor(self, order):
        """As `system_reset`, or `stop` and `cont`, which halt its clock too."""
        self.process.stdin.write(f"{order}\n".encode())

    def samples(self, start=0, only_taken=False):
        *frames, self.unread = (self.unread + self.trace.read()).split(b"\0")
        self.traced += [TRACED.unpack(plain) for plain in map(fields, frames)
                        if len(plain) == TRACED.size]
        samples = (Sample(self.offsets[boot] + clock / 1e6, boot, clock, taken, v / 1e6, w / 1e6)
                   for boot, clock, taken, v, w in self.traced
                   if (taken or not only_taken) and boot in self.offsets)
        return [sample for sample in samples if sample.at >= start]

    def steps(self, start=0):
        return [sample for sample in self.samples(start) if not sample.taken]

    def taken(self, start=0):
        """(sample, command) for each command that the keeper took."""
        samples = self.samples(start, only_taken=True)
        sent = {(command.boot, command.number): command for command in list(self.commands)}
        return [(one, sent[one.boot, one.taken]) for one in samples]

    def speed(self):
        with open(self.trace.name, "rb") as trace:
            trace.seek(max(0, trace.seek(0, os.SEEK_END) - 100))
            plain = [fields(frame) for frame in trace.read().split(b"\0")[1:-1] if frame]
        return TRACED.unpack(plain[-1])[3] / 1e6 if plain and len(plain[-1]) == TRACED.size else -1

    def wait_for(self, motion, seconds):
        """A robot rightly stands while stalls keep its keeper from answering. So a wait for motion
        proves nothing if the host was never calm."""
        began = now()
        if result := wait_for(motion, seconds):
            return result
        if (calm := self.stalls.longest_calm(began, now())) < min(CALM_S, seconds):
            raise HostStalled(f"in {seconds} s, the host never ran for over {calm:.1f} s on end")
        return result

    def reaches(self, speed, seconds=30):
        need(self.wait_for(lambda: abs(self.speed() - speed) < 1e-5, seconds),
             f"the wheels did not reach {speed}: {len(self.commands)} commands were sent")

    def last_moved(self, start):
        return max((one.at for one in self.steps(start) if one.v or one.w), default=start)

    @promise()
    def check_envelope(self):
        """At the default limits, to the microsecond."""
        steps = self.steps()
        need(any(one.v for one in steps), "the wheels never turned")
        for last, step in zip(steps, steps[1:]):
            seconds = (step.clock - last.clock + 2) / 1e6
            for a, b, rise, fall in (last.v, step.v, 1.5, 4), (last.w, step.w, 3, 6):
                gain = a - b if (a or b) < 0 else b - a
                assert last.boot != step.boot or -fall <= gain / seconds <= rise, (last, step)
