#!/usr/bin/python3
"""A robot asks for help, and then falls silent. Nobody has helped it, but the queue is empty.

--control: the robot is still heard.
"""
from desks import open_desk, waiting
from rig import need, wait_for
from rig.orders import serve
from script import CONTROL, finish, start_site

site = start_site()
site.issue("ana", "operator")
serve(site)
robot = site.robot().drives()
robot.do("robot.ask_for_help('battery low')")
desk = open_desk(site, robot)
need(wait_for(lambda: waiting(desk), 30), "the robot is not in the queue")
if not CONTROL:
    robot.kill()
finish(wait_for(lambda: waiting(desk) == [], 8), f"the queue: {waiting(desk)}")
