#!/usr/bin/python3
"""A robot's only server dies. The robot is killed 1 s after status says why it gets no plans.
Its log must have that reason.

--control: it is killed 6 s after.
"""
import time

from rig import Model, Site, leash
from script import CONTROL, finish, need, wait_for

site = Site()
server = site.server(Model(), slots=2)
robot = site.robot()
site.all_drive()
site.watch()
time.sleep(1)
server.kill()
need(wait_for(lambda: (site.json("/robot.json?name=robot-1") or {}).get("cause") == "no_servers",
              5), "the relay gave no reason")
time.sleep(6 if CONTROL else 1)
robot.process.kill()
robot.process.wait()
shown = leash("log", "show", site.folder / "robot-1.log").stdout
lost = "the relay has no server" not in shown.rpartition(" starts")[2]
finish(lost, f"its log {'lacks' if lost else 'has'} the reason for its last stop")
