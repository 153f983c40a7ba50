#!/usr/bin/python3
"""A robot whose camera lags by 120 ms drives along a held area, 0.15 m outside it."""
from rig import wait_for
from rig.orders import Desk, serve
from script import CONTROL, finish, start_site

site = start_site()
Desk(site).give("hold", "--area=2,0.15,50,5")
serve(site, m_s=1.0)
robot = site.robot(setup="" if CONTROL else "lag = 0.12").drives()
wait_for(lambda: robot.do("x") > 6, 15)
x, y, state = robot.do("x, y, robot.state().name")
finish(x < 6 and state == "HELD", f"the robot is {state} at ({x:.2f}, {y:.2f})")
