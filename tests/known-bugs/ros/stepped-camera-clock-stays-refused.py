#!/usr/bin/python3
"""A camera's clock is 58 ms ahead for a second, and is then stepped back to the right time. The
robot must drive again.

--control: the lead, and so the step, is 200 ms.
"""
from time import sleep

from rig import isolate, need
from rig.ros import RosRobot
from script import CONTROL, finish, start_site

isolate()
robot = RosRobot(start_site())
robot.stop_node(), robot.instruct()
need(robot.drives(), robot.said())
robot.camera.do("set", "image_lead", 0.2 if CONTROL else 0.058)
sleep(1)
robot.camera.do("set", "image_lead", 0)
sleep(10)
metres = robot.watch(5)
finish(metres == 0, f"from 10 to 15 s after the step it drove {metres:.1f} m; its last words: "
       f"{robot.said().splitlines()[-1]}")
