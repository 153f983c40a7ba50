"""What a robot's own program does costs a native base no tick, and what cannot work is refused."""
import socket
import subprocess
import sys
import threading
from pathlib import Path

import pytest

from rig import FRAME, Kserve, free_port, need, now, run, slow, steady, wait_for
from rig.basics import HostStalled
from rig.stalls import Stalls

# A pty stands for a USB adapter. Linux counts only the bytes that have yet to reach its buffer.
ADAPTER = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <asm/ioctls.h>
#include <unistd.h>
enum { kPtyMajor = 136, kWire = 101, kChipBytes = 256 };
int fstat(int fd, struct stat* file) {
  int result = syscall(SYS_fstat, fd, file);
  if (major(file->st_rdev) == kPtyMajor) file->st_rdev = makedev(188, 0);
  return result;
}
int ioctl(int fd, unsigned long request, int* value) {
  if (request != TIOCOUTQ || !isatty(fd)) return syscall(SYS_ioctl, fd, request, value);
  syscall(SYS_ioctl, kWire, FIONREAD, value);
  *value = *value > kChipBytes ? *value - kChipBytes : 0;
  return 0;
}
"""
ON_AN_ADAPTER = """
import termios, tty
wire, port = (os.dup2(fd, number) for fd, number in zip(os.openpty(), (101, 100)))
tty.setraw(port)
modes = termios.tcgetattr(port)
modes[4] = modes[5] = termios.B{baud}
termios.tcsetattr(port, termios.TCSANOW, modes)
os.set_blocking(port, False)
make_base = lambda: leash.descriptor_base(port, {format})
next_command = open(wire, "rb").readline
"""
LATE_WORKER = """
import multiprocessing, os, sys, threading, leash
def work(queue):
    def drive():
        threading.main_thread().join()
        leash.Robot("robot.toml", leash.descriptor_base(os.pipe()[1], obeys_deadlines=True))
    queue.put(0)
    threading.Thread(target=drive).start()
worker = multiprocessing.Process(target=work, args=[multiprocessing.Queue()])
worker.start()
worker.join()
"""


class Controller:
    """It keeps each command's speed and accept_by, its tick's end, and echoes it as odometry."""

    def __init__(self):
        self.socket, self.commands = socket.socket(type=socket.SOCK_DGRAM), [(0, 0)]
        self.port = free_port()
        self.socket.bind(("127.0.0.1", self.port))
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self):
        while True:
            command, robot = self.socket.recvfrom(256)
            self.socket.sendto(command, robot)
            speed, _, _, accept_by_us = map(float, command.split())
            self.commands.append((speed, accept_by_us / 1e6))


def trials_that_cost_a_tick(site, controller, trigger, wanted):
    """Only a trial in which the host was seen to stall is left out."""
    stalls, costs, made, end = Stalls(), [], 0, now() + 45
    while len(costs) < wanted and now() < end:
        need(wait_for(lambda: controller.commands[-1][0] > 0.7, 30), "the robot did not drive")
        began = now()
        trigger()
        ended, made = now(), made + 1
        need(wait_for(lambda: controller.commands[-1][1] > ended + 0.2, 30), "commands ceased")
        ticks = sum(began < accept_by <= ended + 0.04 for _, accept_by in controller.commands)
        if not stalls.any(began - 0.04, ended + 0.04):
            costs.append(ticks < (ended + 0.04 - began) // 0.02)
    if len(costs) < 3 <= made:
        raise HostStalled(f"the host stalled in {made - len(costs)} of {made} trials")
    need(len(costs) >= 3, "there was time for too few trials")
    return sum(costs)


def test_a_busy_interpreter_costs_no_tick(site):
    site.server(Kserve(slow(0.05, steady(0.8, steps=40))).url, slots=4)
    controller = Controller()
    robot = site.robot(limits="expire_after_ms = 1500", setup=f"""
import ctypes
controller = port = socket.socket(type=socket.SOCK_DGRAM)
port.connect(("127.0.0.1", {controller.port}))
""")
    assert trials_that_cost_a_tick(
        site, controller, lambda: robot.do("ctypes.PyDLL(None).usleep(200_000)"), 5) <= 1


def test_a_large_cpp_program_that_forks_costs_no_tick(site):
    def fork():
        print(file=program.stdin, flush=True)
        need(program.stdout.readline(), site.said("robot"))

    site.server(Kserve(slow(0.05, steady(0.8, steps=40))).url, slots=4)
    controller = Controller()
    program = site.spawn(
        "robot", site.compile(Path(__file__).with_name("forker.cpp")),
        site.robot_config("robot", limits="expire_after_ms = 1500"), controller.port, FRAME,
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert trials_that_cost_a_tick(site, controller, fork, 10) <= 1


def test_no_robot_starts_in_a_worker_whose_target_has_returned(site):
    site.robot_config("robot")
    site.spawn("robot", sys.executable, "-c", LATE_WORKER).wait(50)
    assert "have the target join the threads that drive robots" in site.said("robot")
    assert not (site.folder / "robot.log").exists()


@pytest.mark.parametrize("baud, format, mend", [
    (9600, "", "at 9600 baud, a command of 50 bytes"), (38400, "", "to 41667 baud or more"),
    (9600, '"V {linear_m_s:.3f} {angular_rad_s:.3f}\\n"', "to 13334 baud or more"),
    (115200, "", None)])
def test_a_serial_line_that_is_too_slow_for_its_format_is_refused(site, baud, format, mend):
    site.server(Kserve(slow(0.3, steady(0.5))).url, slots=12)
    run("gcc", "-shared", "-fPIC", "-o", "adapter.so", site.write("adapter.c", ADAPTER),
        cwd=site.folder)
    robot = site.robot(setup=ON_AN_ADAPTER.format(baud=baud, format=format),
                       prefix=["env", f"LD_PRELOAD={site.folder}/adapter.so"],
                       limits="base_timeout_ms = 60\nmax_speed = 0.5\nmax_turn_rate = 0.75")
    if mend:
        assert robot.process.wait(30) != 0 and mend in robot.said()
    else:
        robot.drives(0.1)
