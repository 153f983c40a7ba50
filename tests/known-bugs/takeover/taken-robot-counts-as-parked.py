#!/usr/bin/python3
"""A robot with a task is taken over, and its desk closes. Status counts it as parked, which is
the word for a robot with no task.

--control: a plain hold stops it.
"""
import re

from desks import open_desk
from rig import need, wait_for
from rig.orders import Desk, serve
from script import CONTROL, finish, start_site

site = start_site()
orders = Desk(site)
serve(site)
robot = site.robot().drives()
if CONTROL:
    orders.give("hold", "--all", "--wait")
else:
    with open_desk(site, robot) as desk:
        desk.take(why="a test", timeout=30)
need(wait_for(lambda: re.search("left standing|held by", site.status().stdout), 30), "no word")
line = re.search(r"^Robots  +(.*)", site.status().stdout, re.MULTILINE)[1]
finish("parked" in line, line)
