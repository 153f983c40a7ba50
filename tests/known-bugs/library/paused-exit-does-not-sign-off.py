#!/usr/bin/python3
"""C++ robots are paused for 11 s as they brake for their exits. Each must still sign off. It is a
race, so twelve try, up to six times. With --control they are not paused."""
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Site
from script import CONTROL, ROOT, finish, need

SOURCE = r"""
#include <unistd.h>
#include "%s/examples/robot/pretend.h"
int main(int, char** argv) {
  static Wheels wheels;
  leash::Robot robot(argv[1], wheels);
  robot.set_task({"go"});
  for (int i = 0; i < 45 || (i < 200 && wheels.odometry()[3] < 0.7); ++i) {
    usleep(66000);
    robot.add_frame(leash::RobotClock::now(), take_picture(), wheels.odometry());
  }
  dprintf(1, "%%f\n", wheels.odometry()[3]);
}
"""


def drives_and_exits(config):
    robot = site.spawn(config.stem, program, config, stdout=subprocess.PIPE, text=True)
    drove = float(robot.stdout.readline()) > 0.5
    time.sleep(0.05)
    if not CONTROL:
        robot.send_signal(signal.SIGSTOP)
        time.sleep(11)
        robot.send_signal(signal.SIGCONT)
    return robot.wait(30) == 0 and drove


site = Site(slots=32)
(site.folder / "exits.cpp").write_text(SOURCE % ROOT)
program = site.compile(site.folder / "exits.cpp")
configs = [site.config(f"robot-{i}") for i in range(12)]
for _ in range(6):
    with ThreadPoolExecutor(len(configs)) as threads:
        need(all(threads.map(drives_and_exits, configs)), "a robot did not drive, or exit with 0")
    time.sleep(3)
    verdict = site.leash("status", site.address).stdout.splitlines()[0]
    if "unheard" in verdict:
        break
finish("unheard" in verdict, verdict)
