#!/usr/bin/python3
"""A C++ program that forks costs its robot no tick. It uses the example's own wheels, and
needs 2.2 GB of memory. A gap in which a bare timer was held up too is the host's.

--control   posix_spawn() in place of fork() and exec()
"""
import re

from rig import ROOT, Kserve, need, slow, steady
from rig.stalls import Stalls
from script import CONTROL, finish, start_site

SOURCE = r"""
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>
#include <cstdio>
#include <thread>
#include "%s/examples/robot/pretend.h"
using namespace std::chrono_literals;
struct TimedWheels : leash::DeadlineMotorBase {
  bool at_rest() noexcept override { return inner.at_rest(); }
  void send(const leash::MotorCommand& command) noexcept override {
    inner.send(command);
    sent_us[count++ %% 4096] = leash::RobotClock::now().time_since_epoch().count();
  }
  Wheels inner;
  long sent_us[4096] = {}, count = 0;
};
int main(int, char** argv) {
  std::vector<std::string> maps(std::stoi(argv[3]) * 10, std::string(100'000, 'm'));
  static TimedWheels wheels;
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
    const std::vector<float> state = wheels.inner.odometry();
    robot.add_frame(captured, take_picture(), state);
    robot.add_odometry(captured, state[3], state[4]);
  }
  helpers.join();
  for (long i = 0; i < wheels.count - 1; ++i) fprintf(stderr, "sent %%ld\n", wheels.sent_us[i]);
}
"""
site = start_site()
site.server(Kserve(slow(0.05, steady(0.5))).url, slots=2)
(site.folder / "forker.cpp").write_text(SOURCE % ROOT)
program = site.compile(site.folder / "forker.cpp")
how, config = "spawn" if CONTROL else "fork", site.robot_config("robot")
stalls = Stalls()
need(site.spawn("robot", program, config, how, 2000).wait(60) == 0, site.said("robot"))
need("real-time priority" not in site.said("robot"), "the motor loop has no real-time priority")
site.leash("log", "export", "robot.log", "--csv", "rows.csv")
need((site.folder / "rows.csv").read_text().count(",plan,") > 100, "the robot did not drive")
sent = [int(us) / 1e6 for us in re.findall(r"^sent (\d+)", site.said("robot"), re.MULTILINE)]
gaps = [last for last, then in zip(sent, sent[1:]) if then - last > 0.04]
own = [last for last in gaps if not stalls.any(last - 0.02, last + 0.04)]
finish(len(own) > 1, f"10 helpers by {how} cost ticks {len(own)} times, and the host "
       f"{len(gaps) - len(own)} times")
