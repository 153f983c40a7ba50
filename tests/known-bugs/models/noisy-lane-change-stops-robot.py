#!/usr/bin/python3
"""Steered robots drive straight for 3 m at 0.8 m/s. The model then leads them onto a line 0.5 m to
their left, aiming 0.3 m ahead on it. Its waypoints have 2 cm of noise. They must settle on the
line.

--control: there is no noise.
"""
import os
import time

import numpy as np

from rig import SMALL_WAYPOINTS, Kserve, need, now
from script import CONTROL, finish, start_site

NOISE = 0 if CONTROL else float(os.environ.get("NOISE", 0.02))


def policy(inputs):
    time.sleep(0.1)
    x, y, yaw = inputs["observation/state"].ravel()[:3]
    way = np.angle(0.3 + 1j * (0.5 * (x >= 3) - y))
    path = 0.08 * np.arange(1, 9) * np.exp(1j * (way - yaw))
    return {"actions": np.stack([path.real, path.imag], 1) + np.random.normal(0, NOISE, (8, 2))}


site = start_site()
site.server(Kserve(policy).url, SMALL_WAYPOINTS, slots=40)
robots = [site.robot(limits="min_turn_radius_m = 2") for _ in range(12)]
time.sleep(28)
metres = [round(robot.metres(), 1) for robot in robots]
need(min(metres) > 3, "a robot did not get there")
need(max(metres) > 10, "the host is too slow")
stand = sum(robot.metres(now() - 6) == 0 for robot in robots)
finish(stand > 0, f"{stand} of 12 stand; in 28 s they drove {metres} m")
