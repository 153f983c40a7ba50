#!/usr/bin/python3
"""Half of a model's answers begin to come too late, so two robots crawl on an ample pool. From 5 s
later, no verdict may be green. Most runs pass; suites/half-late-answers-stay-green always shows it.

--control: all come too late.
"""
import json
import random
import time

from rig import Kserve, get, need, now, slow, steady
from script import CONTROL, finish, start_site

site, model, draw = start_site(), Kserve(slow(0.3, steady(1))), random.Random(1)
site.server(model.url, slots=12)
robots = site.robot(), site.robot()
page = site.watch()
for robot in robots:
    robot.drives()
time.sleep(5)
model.policy = lambda rows: slow(0.6 if CONTROL or draw.random() < 0.5 else 0.35, steady(1))(rows)
time.sleep(5)
start, levels = now(), []
for _ in range(30):
    levels.append(json.loads(get(page, "/status.json")[1])["verdict"]["level"])
    time.sleep(1)
speed = site.metres(start) / 60
need(speed < 0.3, "the robots did not crawl")
well, short = levels.count("well"), levels.count("short")
finish(well + short, f"at {speed:.2f} of 1 m/s, {well} of 30 verdicts were well, and {short} short")
