#!/usr/bin/python3
"""A C++ listener is stuck for 7 s while its Robot is destroyed. It must not go on after that, since
the program may by then have freed what the listener refers to.

--control: it is stuck for 1 s."""
from rig import need
from script import CONTROL, finish, start_site

SOURCE = r"""
#include <unistd.h>
#include <atomic>
#include <cstdio>
#include "examples/robot/pretend.h"
int main(int, char** argv) {
  static Wheels wheels;
  static std::atomic<bool> freed, woke;
  {
    leash::Robot robot(argv[1], wheels);
    robot.on_task_end([](const leash::TaskStatus&) {
      sleep(%d);
      fprintf(stderr, "it went on %%s\n", freed ? "too late" : "in time");
      woke = true;
    });
    robot.finish_task(robot.set_task({"go"}));
  }
  freed = true;
  while (!woke) usleep(1000);
}
"""
site = start_site()
program = site.compile(site.write("stuck.cpp", SOURCE % (1 if CONTROL else 7)))
need(site.spawn("robot", program, site.robot_config("robot")).wait(60) == 0, site.said("robot"))
late = "went on too late" in site.said("robot")
finish(late, f"the listener went on {'after' if late else 'before'} the destructor returned")
