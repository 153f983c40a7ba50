#!/usr/bin/python3
"""The log does not say that the fleet manager stopped a robot that had lost its own position."""
from time import sleep

from floor import errors_of, line, start
from script import CONTROL, finish, start_site

site = start_site()
manager, robot = start(site)
manager.assign(line("a", [0, 30]))
robot.drives()
if not CONTROL:
    robot.do("camera = lambda captured: robot.add_frame(captured, jpeg, [math.nan, y, yaw, v, w])")
sleep(3)
errors, restraints = errors_of(manager.state()), robot.do("robot.restraints()")
robot.exit()
logged = site.leash("log", "show", robot.log).stdout.splitlines()
blames = [
    text for text in logged + restraints if "fleet manager" in text and "position" not in text
]
finish(blames, f"{len(blames)} lines of the log and restraints() blame the fleet manager: "
       f"{restraints}; it gets {errors}")
