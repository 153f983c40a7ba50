"""A node that exits cleanly is not taken for a dead one."""
import json
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from rig import ROOT, Kserve, need, slow, steady, wait_for

EXITS = r"""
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


def status(site):
    return json.loads(site.status("--json").stdout)


def drain_beside_a_paused_relay(site):
    """Gives the server, which has just been told to exit."""
    model = Kserve(slow(0.1, steady(0.5)))
    leaving = site.server(model.url)
    site.server(model.url, slots=2)
    site.robot().drives()
    need(wait_for(lambda: sum(model["well"] for model in status(site)["models"]) == 2, 20),
         "a server did not start")
    site.relays[0].send_signal(signal.SIGSTOP)
    time.sleep(4)
    leaving.terminate()
    return leaving


def test_a_draining_server_dials_until_its_relay_wakes(site):
    leaving = drain_beside_a_paused_relay(site)
    time.sleep(0.7)
    site.relays[0].send_signal(signal.SIGCONT)
    assert leaving.wait(30) == 0
    time.sleep(8)
    site.robots[0].drives()
    said = status(site)
    assert [model["unheard"] for model in said["models"]] == [0], said


def test_a_drain_that_nobody_could_hear_is_not_called_a_death(site):
    assert drain_beside_a_paused_relay(site).wait(30) == 0
    site.relays[0].send_signal(signal.SIGCONT)
    time.sleep(8)
    site.robots[0].drives()
    verdict = site.status().stdout.splitlines()[0]
    assert verdict.endswith("1 of 2 servers is silent (stopped, dead or cut off): server-1.")


@pytest.mark.parametrize("part", range(3))
def test_robots_that_are_paused_as_they_brake_for_their_exits_sign_off(site, part):
    """It is a race, so twelve try, six times in all."""
    def drives_and_exits(config):
        robot = site.spawn(config.stem, program, config, stdout=subprocess.PIPE, text=True)
        drove = float(robot.stdout.readline()) > 0.5
        time.sleep(0.05)
        robot.send_signal(signal.SIGSTOP)
        time.sleep(11)
        robot.send_signal(signal.SIGCONT)
        assert robot.wait(30) == 0
        return drove

    site.server(Kserve(slow(0.05, steady(0.8))).url, slots=32)
    program = site.compile(site.write("exits.cpp", EXITS % ROOT))
    configs = [site.robot_config(f"robot-{i}") for i in range(12)]
    for _ in range(2):
        with ThreadPoolExecutor(len(configs)) as threads:
            assert any(list(threads.map(drives_and_exits, configs))), "no robot drove"
        time.sleep(3)
        robots = status(site)["robots"]
        assert (robots["unheard"], robots["signed_off"]) == (0, 12)
