#!/usr/bin/python3
"""Three robots share six slots. In mid-task, one robot's frames begin to hang the model for 9 s.

--control: the model answers that robot's frames with status 500 instead.
"""
import time

from rig import Kserve, now, steady
from script import CONTROL, finish, start_site

start, hung = None, []


def policy(inputs):
    time.sleep(0.08)
    if start and inputs["prompt"][0] == b"search":
        if CONTROL:
            return 500, "no"
        hung.append(round(now() - start, 1))
        time.sleep(9)
    return {"actions": steady(0.5)}


site = start_site()
for _ in range(2):
    site.server(Kserve(policy, "nav-1").url, slots=3)
for robot in [site.robot(task) for task in ("go", "go", "search")]:
    robot.drives(1)
start = now()
time.sleep(9)
others = [round(robot.metres(start + 4, start + 9) / 2.5, 2) for robot in site.robots[:2]]
finish(max(others) < 0.6, f"the others drove {others} of their metres; calls hung at {hung} s")
