#!/usr/bin/python3
"""A Python program with a deadline_base holds the interpreter for 0.2 s, five times, as a long
native call or a fork does. That must cost its robot no tick. With --control the calls let go of it.
"""
import ctypes
import json
import sys
import time

from rig import Site, film, hear, now, tell
from script import CONTROL, finish, need, wait_for


def robot(config):
    import leash

    def speed():
        return commands[-1].linear_m_s if commands and now() < commands[-1].valid_until + 0.1 else 0

    commands, drove = [], True
    base = leash.deadline_base(commands.append)
    with leash.Robot(config, base) as robot:
        film(robot, speed)
        robot.set_task("go")
        for _ in range(5):
            drove = drove and wait_for(lambda: speed() > 0.7, 15)
            (ctypes.CDLL if CONTROL else ctypes.PyDLL)(None).usleep(200_000)
            time.sleep(0.2)
    tell(drove=drove)


if "--robot" in sys.argv:
    sys.exit(robot(sys.argv[2]))
site = Site()
need(hear(site.robot(site.config(), *sys.argv[1:]))["drove"], "the robot did not drive")
missed = json.loads(site.leash("audit", "robot.log", "--json").stdout)["missed_ticks"]
finish(missed >= 5, f"the log has {missed} missed ticks")
