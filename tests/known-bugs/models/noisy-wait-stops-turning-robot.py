#!/usr/bin/python3
"""Steered robots wait 25 s, as their model says "stay". It then leads them off to the side at 0.6
m/s. All waypoints have 2 cm of noise (or NOISE, in metres). They must drive round.

--control: no wait comes first.
"""
import os
import time

import numpy as np

from rig import SMALL_WAYPOINTS, Kserve, need, now, wait_for
from script import CONTROL, finish, start_site

NOISE = float(os.environ.get("NOISE", 0.02))
random = np.random.default_rng()
waits = not CONTROL


def policy(inputs):
    time.sleep(0.1)
    way = np.pi / 2 if inputs["prompt"][0] == b"left" else -np.pi / 2
    yaw = inputs["observation/state"].ravel()[2]
    path = (0 if waits else 0.06) * np.arange(1, 9) * np.exp(1j * (way - yaw))
    return {"actions": np.stack([path.real, path.imag], 1) + random.normal(0, NOISE, (8, 2))}


site = start_site()
site.server(Kserve(policy).url, SMALL_WAYPOINTS, slots=40)
robots = [site.robot(task=task, limits="min_turn_radius_m = 2") for task in ["left", "right"] * 6]
need(wait_for(lambda: all(robot.events("answer") for robot in robots), 40), "a robot got no answer")
time.sleep(25 * waits)
waits, began = False, now()
time.sleep(15)
metres = sorted(round(robot.metres(began), 1) for robot in robots)
need(metres[-1] > 4, "no robot drove")
stand = sum(robot.metres(now() - 5) == 0 for robot in robots)
finish(stand > 0, f"{stand} of 12 stand; in 15 s they drove {metres} m")
