#!/usr/bin/python3
"""A C++ robot's destructor returns, though a listener never does. With --control it does."""
import subprocess

from rig import need
from script import CONTROL, finish, start_site

SOURCE = r"""
#include <unistd.h>
#include "examples/robot/pretend.h"
int main(int, char** argv) {
  static Wheels wheels;
  leash::Robot robot(argv[1], wheels);
  robot.on_task_end([](const leash::TaskStatus&) { sleep(%d); });
  robot.finish_task(robot.set_task({"go"}));
  sleep(1);
}
"""
site = start_site()
source = site.write("stuck.cpp", SOURCE % (0 if CONTROL else 1000))
robot = site.spawn("robot", site.compile(source), site.robot_config("robot"))
try:
    need(robot.wait(10) == 0, site.said("robot"))
except subprocess.TimeoutExpired:
    finish(True, "the program had not ended after 10 s")
finish(False, "the program ended")
