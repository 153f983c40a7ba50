#!/usr/bin/python3
"""The base's driver and a filter both publish on `odom`, and have drifted 3 m apart. A robot that
is in a held area by the driver's word must stand."""
from time import sleep

from parts import sensor
from rig import isolate, need, now
from rig.orders import Desk
from rig.ros import RosRobot
from script import CONTROL, finish, start_site

isolate()
site = start_site()
robot = RosRobot(site, on_map=True)
robot.base.do("set", "travels", 1)
robot.stop_node()
robot.catch_up()
if not CONTROL:
    sensor(site, "odom", -3, 30)
    sleep(2)
Desk(site).give("hold", "--area", "0.5,-5,2.5,5")
start = now()
robot.instruct()
need(robot.drives(5) or "/odom" in robot.said(), robot.said())  # It may refuse such a topic.
sleep(25)
inside = robot.metres(start) - 0.5
finish(inside > 0.3, f"the robot drove {inside:.2f} m past the edge of a held area that is 2 m "
       "deep")
