#!/usr/bin/python3
"""Five servers run one version of a 200 ms model, and one of them has [model.goal]. One of four
robots gets a task with a goal image. That one server is enough for it.

--control: the other servers' version has another name. """
import time

from rig import SMALL, Kserve, now, slow, steady
from script import CONTROL, finish, start_site

site = start_site()
site.server(
    Kserve(slow(0.2, steady(0.5)), "nav-1").url,
    SMALL + 'goal = { name = "goal", mask_name = "mask" }')
for _ in range(4):
    site.server(Kserve(slow(0.2, steady(0.5)), "nav-0" if CONTROL else "nav-1").url)
robot, *_ = [site.robot() for _ in range(4)]
for each in site.robots:
    each.drives(1)
robot.do("robot.set_task('go there', goal_image=jpeg)")
start = now()
time.sleep(20)
share = robot.metres(start, start + 20) / 10
finish(share < 0.5, f"the robot with a goal drove {share:.0%} of its metres")
