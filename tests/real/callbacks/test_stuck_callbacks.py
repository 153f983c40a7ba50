"""A C++ robot's destructor returns, though a callback never does."""
import pytest

from rig import wait_for

SOURCE = r"""
#include <unistd.h>
#include <cstdio>
#include "examples/robot/pretend.h"
int main(int, char** argv) {
  static Wheels wheels;
  %s
}
"""
LISTENER = """
  leash::Robot robot(argv[1], wheels);
  robot.on_task_end([](const leash::TaskStatus&) { sleep(1000); });
  robot.finish_task(robot.set_task({"go"}));
  sleep(1);
"""
NOTICE = """
  leash::Robot robot(argv[1], wheels, [](const std::string&) { sleep(1000); });
  robot.set_task({"go"});
  robot.set_local_stop(true);
  sleep(1);
"""
WAKES = r"""
  static int gate[2];
  if (pipe(gate) != 0) return 1;
  {
    leash::Robot robot(argv[1], wheels);
    robot.on_task_end([](const leash::TaskStatus&) {
      char byte;
      fprintf(stderr, "the listener read %zd\n", read(gate[0], &byte, 1));
    });
    for (int i = 0; i < 3; ++i) robot.finish_task(robot.set_task({"go"}));
  }
  close(gate[1]);
  sleep(2);
"""


def start(site, body):
    program = site.compile(site.write("stuck.cpp", SOURCE % body))
    return site.spawn("robot", program, site.robot_config("robot"))


@pytest.mark.parametrize("body", [LISTENER, NOTICE], ids=["listener", "notice"])
def test_the_program_ends(site, body):
    robot = start(site, body)
    assert wait_for(lambda: robot.poll() is not None, 10)
    assert robot.returncode == 0 and "has not returned" in site.said("robot")


def test_no_call_follows_the_one_that_was_left_behind(site):
    assert start(site, WAKES).wait(30) == 0
    assert site.said("robot").count("the listener read") == 1
