#!/usr/bin/python3
"""A C++ program that forks costs its robot no tick. It uses the example's own wheels, and
needs 2.2 GB of memory.

--control   posix_spawn() in place of fork() and exec()
"""
from rig import ROOT, Kserve, need, slow, steady
from script import CONTROL, finish, start_site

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
site = start_site()
site.server(Kserve(slow(0.05, steady(0.5))).url, slots=2)
(site.folder / "forker.cpp").write_text(SOURCE % ROOT)
program = site.compile(site.folder / "forker.cpp")
how, config = "spawn" if CONTROL else "fork", site.robot_config("robot")
need(site.spawn("robot", program, config, how, 2000).wait(60) == 0, site.said("robot"))
need("real-time priority" not in site.said("robot"), "the motor loop has no real-time priority")
site.leash("log", "export", "robot.log", "--csv", "rows.csv")
need((site.folder / "rows.csv").read_text().count(",plan,") > 100, "the robot did not drive")
shown = site.leash("log", "show", "robot.log").stdout.splitlines()
missed = [line for line in shown if "missed" in line and "refus" not in line]
finish(len(missed) > 1, f"the log has {len(missed)} runs of missed ticks, for 10 helpers by {how}")
