#!/usr/bin/python3
"""A robot's position is stuck at x = 0, and a held area begins at x = 3. The robot is killed as it
passes x = 1, and starts again. It must stop at the area's edge.

--control: it is killed once it is held.
"""
from time import sleep

from rig import need, wait_for
from rig.orders import Desk, serve
from script import CONTROL, finish, start_site

FROZEN = "camera = lambda captured: robot.add_frame(captured, jpeg, [0, 0, yaw, v, w, number])"
HELD = "x > 2.5 and v == 0 and robot.state().name == 'HELD'"

site = start_site()
Desk(site).give("hold", "--area=3,-5,50,5")
serve(site, m_s=1.0)
robot = site.robot(setup=FROZEN, on_map=True)
need(wait_for(lambda: robot.do(HELD if CONTROL else "x > 1"), 30), "the robot did not drive")
sleep(CONTROL)
x = robot.do("x")
robot.kill()
robot.start(setup=f"x = {x}\n{FROZEN}")
sleep(3)
need(wait_for(lambda: robot.do(HELD), 30), "the robot was not held")
x = robot.do("x")
finish(x > 3.6, f"it stopped at x = {x:.1f}")
