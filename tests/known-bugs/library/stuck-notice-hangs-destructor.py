#!/usr/bin/python3
"""A C++ robot's destructor returns, though its Notice never does. With --control it does."""
from rig import need, wait_for
from script import CONTROL, finish, start_site

SOURCE = r"""
#include <unistd.h>
#include "examples/robot/pretend.h"
int main(int, char** argv) {
  static Wheels wheels;
  leash::Robot robot(argv[1], wheels, [](const std::string&) { sleep(%d); });
  robot.set_task({"go"});
  robot.set_local_stop(true);
  sleep(1);
}
"""
site = start_site()
source = site.write("stuck.cpp", SOURCE % (0 if CONTROL else 1000))
robot = site.spawn("robot", site.compile(source), site.robot_config("robot"))
ended = wait_for(lambda: robot.poll() is not None, 10)
need(not robot.returncode, site.said("robot"))
finish(not ended, "the program ended" if ended else "the program had not ended after 10 s")
