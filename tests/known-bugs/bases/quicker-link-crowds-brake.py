#!/usr/bin/python3
"""A link to the base of 2.7 ms takes 0.1 ms for one command of a stop. That command must not come
too soon.

--control: the link never turns quicker."""
import time

from rig.recording import RecordingRobot, serve_as_told, too_soon
from script import CONTROL, finish, start_site

site, worst = start_site(), []
serve_as_told(site)
for number in range(4):
    robot = RecordingRobot(site, name=f"recorder-{number}", hand_min_us=2700, hand_max_us=2700)
    robot.tell("task v=1")
    robot.reaches(1000000)
    robot.tell(*[] if CONTROL else ["quick"], "stop 1")
    time.sleep(0.5)
    robot.exit()
    commands = robot.commands()
    worst.append(max(too_soon(a, b) for a, b in zip(commands, commands[1:])))
finish(sum(us > 1200 for us in worst) > 1,
       f"in four boots, the closest pair was too soon by {[round(us / 1e3, 2) for us in worst]} ms")
