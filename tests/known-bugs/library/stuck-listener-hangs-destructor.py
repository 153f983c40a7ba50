#!/usr/bin/python3
"""A C++ robot's destructor returns, though a listener never does. With --control it does."""
import subprocess

from rig import Site
from script import CONTROL, ROOT, finish, need

SOURCE = r"""
#include <unistd.h>
#include "%s/examples/robot/pretend.h"
int main(int, char** argv) {
  static Wheels wheels;
  leash::Robot robot(argv[1], wheels);
  robot.on_task_end([](const leash::TaskStatus&) { sleep(%d); });
  robot.finish_task(robot.set_task({"go"}));
  sleep(1);
}
"""
site = Site()
(site.folder / "stuck.cpp").write_text(SOURCE % (ROOT, 0 if CONTROL else 1000))
robot = site.spawn("robot", site.compile(site.folder / "stuck.cpp"), site.config())
try:
    need(robot.wait(10) == 0, site.said())
except subprocess.TimeoutExpired:
    finish(not False, "the program had not ended after 10 s")
finish(not True, "the program ended")
