#!/usr/bin/python3
"""A C++ program that forks costs its robot no tick. It uses the example's own wheels, and
needs 2.2 GB of memory.

--control   posix_spawn() in place of fork() and exec()
"""
import os

from rig import Site
from script import CONTROL, ROOT, finish, need

SOURCE = r"""
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>
#include <thread>
#include "%s/examples/robot/pretend.h"
using namespace std::chrono_literals;
int main(int, char** argv) {
  std::vector<std::string> maps(std::stoi(argv[3]) * 10, std::string(100'000, 'm'));
  static Wheels wheels;
  leash::Robot robot(argv[1], wheels);
  robot.set_instruction("go");
  std::thread helpers([&] {
    std::this_thread::sleep_for(3s);
    for (int i = 0; i < 10; ++i) {
      char* words[] = {(char*)"/bin/true", nullptr};
      pid_t child;
      if (argv[2][0] == 's') posix_spawn(&child, words[0], nullptr, nullptr, words, environ);
      else if ((child = fork()) == 0) _exit(execv(words[0], words));
      waitpid(child, nullptr, 0);
      std::this_thread::sleep_for(1013ms);
    }
  });
  auto shutter = std::chrono::steady_clock::now();
  for (int frame = 0; frame < 15 * 15; ++frame) {
    std::this_thread::sleep_until(shutter += 66'667us);
    const auto captured = leash::RobotClock::now();
    const std::vector<float> state = wheels.odometry();
    robot.add_frame(captured, take_picture(), state);
    robot.add_odometry(captured, state[3], state[4]);
  }
  helpers.join();
}
"""
site = Site()
(site.folder / "forker.cpp").write_text(SOURCE % ROOT)
program = site.compile(site.folder / "forker.cpp")
how, megabytes = "spawn" if CONTROL else "fork", os.environ.get("MB", 2000)
need(site.spawn("robot", program, site.config(), how, megabytes).wait(60) == 0, site.said())
need("real-time priority" not in site.said(), "the motor loop has no real-time priority")
rows = site.rows()
need(sum(row["source"] == "plan" for row in rows) > 100, "the robot did not drive")
print(site.leash("audit", "robot.log").stdout[-500:])
shown = site.leash("log", "show", "robot.log").stdout.splitlines()
missed = [line for line in shown if "missed" in line and "refus" not in line]
print("\n".join(missed[:10]))
finish(len(missed) > 1, f"the log has {len(missed)} runs of missed ticks, for 10 helpers by {how}")
