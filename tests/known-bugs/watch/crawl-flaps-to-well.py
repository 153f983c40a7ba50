#!/usr/bin/python3
"""Half of a model's answers begin to come too late, so two robots crawl on an ample pool. From 5 s
later, no verdict may be green.

--control: all come too late.
"""
import random
import time

from rig import Model, Site
from script import CONTROL, finish, need

site, model, draw = Site(), Model(lambda robot: (0.3, 200, (1, 0))), random.Random(1)
site.server(model, slots=12)
robots = site.robot(), site.robot()
site.watch()
site.all_drive()
time.sleep(5)
model.behave = lambda robot: (0.6 if CONTROL or draw.random() < 0.5 else 0.35, 200, (1, 0))
time.sleep(5)
before, levels = sum(robot.metres() for robot in robots), []
for _ in range(30):
    levels.append(site.json()["verdict"]["level"])
    time.sleep(1)
speed = (sum(robot.metres() for robot in robots) - before) / 60
need(speed < 0.3, "the robots did not crawl")
well, short = levels.count("well"), levels.count("short")
finish(well + short, f"at {speed:.2f} of 1 m/s, {well} of 30 verdicts were well, and {short} short")
