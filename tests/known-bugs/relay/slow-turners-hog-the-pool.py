#!/usr/bin/python3
"""Robots whose plans only turn on the spot do not keep others from their turns, whatever their
max_turn_rate. Here it is 0.4 rad/s.

--control: the default max_turn_rate, with the same plans.
"""
import time

from rig import need, now, wait_for
from rig.recording import serve_as_told
from script import CONTROL, finish, start_site
from waits import longest_stand

site = start_site()
serve_as_told(site, seconds=0.2, slots=1)
first = [site.robot("v=0 w=0.3", limits="" if CONTROL else "max_turn_rate = 0.4") for _ in range(2)]
others = [site.robot("") for _ in range(2)]
need(wait_for(lambda: any(robot.events("answer") for robot in first), 30), "no plan came")
for robot in others:
    robot.do("robot.set_task('v=1')")
began = now()
time.sleep(70)
longest = longest_stand(others, began, now())
finish(longest > 30, f"with max_wait_s at 15, a robot stood for {longest:.0f} s; two that wanted "
                     f"to drive made {sum(robot.metres(began) for robot in others):.0f} m in 70 s")
