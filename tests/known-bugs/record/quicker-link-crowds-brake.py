#!/usr/bin/python3
"""A link to the base of 2.7 ms takes 0.1 ms for one command of a stop. That command comes too
soon. With --control it never does."""
import time

from rig import Site, too_soon
from script import CONTROL, finish, need, wait_for

site, worst = Site(), []
for number in range(1, 5):
    robot = site.robot(number, hand_min_us=2700, hand_max_us=2700)
    time.sleep(1)
    robot.tell("task v=1")
    need(wait_for(lambda: robot.speed() == 1000000, 20), "the robot did not reach 1 m/s")
    robot.tell(*[] if CONTROL else ["quick"], "stop 1")
    time.sleep(0.5)
    robot.end()
    commands = robot.commands()
    worst.append(max(too_soon(a, b) for a, b in zip(commands, commands[1:])))
finish(
    sum(w > 1200 for w in worst) > 1,
    f"in four boots, the closest pair was too soon by {[round(w / 1e3, 2) for w in worst]} ms",
)
