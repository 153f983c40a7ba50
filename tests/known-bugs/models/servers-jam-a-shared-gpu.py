#!/usr/bin/env python3
"""Eight robots drive on one server. Five more join, whose models share that GPU by time slices. In
the control, the one server gets six slots."""
import time

from rig import Kserve, need, now, steady
from script import CONTROL, finish, start_site

running = []


def sliced(_):
    running.append(None)
    left = 0.12
    while left > 0:
        began = now()
        time.sleep(min(0.01, left * len(running)))
        left -= (now() - began) / len(running)
    running.pop()
    return {"actions": steady(0.5)}


def pace(seconds):
    began = now()
    time.sleep(seconds)
    return sum(robot.metres(began) for robot in robots) / seconds


site = start_site()
url = Kserve(sliced).url
site.server(url, slots=6 if CONTROL else 1)
robots = [site.robot() for _ in range(8)]
time.sleep(8)
before = pace(10)
need(before > 0.4, f"only {before:.2f} m/s beforehand")
for _ in range(0 if CONTROL else 5):
    site.server(url, slots=1)
time.sleep(20)
after = pace(20)
finish(after < before / 2, f"the fleet drove {after:.2f} m/s, and {before:.2f} on one server")
