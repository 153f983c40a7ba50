#!/usr/bin/python3
"""A robot's camera and odometry both die while it is parked."""
import time

from script import CONTROL, finish, start_site
from watching import green, model, status

site = start_site()
site.server(model().url, slots=2)
robot = site.robot().drives()
green(site)
if not CONTROL:
    robot.do("robot.set_task('')")
time.sleep(2)
robot.do("camera = odometry = lambda *_: None")
time.sleep(15)
said, named = status(site), "robot-1" in site.status("--all").stdout
finish(
    said["exit"] == 0 and not named, f"the robot says {said['all_robots'][0]['hindrance']!r}; exit "
    f"{said['exit']}; status --all {'names' if named else 'does not name'} it")
