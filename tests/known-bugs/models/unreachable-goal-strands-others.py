#!/usr/bin/python3
"""Steered robots have overshot their goals. The others drive on."""
import time

import numpy as np

from rig import NUMBERED, SMALL, Kserve, now
from script import CONTROL, finish, start_site

ahead = np.stack([np.arange(1, 21) * 0.05, np.zeros(20)], 1)
behind = np.stack([-np.minimum(np.arange(1, 21) * 0.02, 0.15), np.zeros(20)], 1)
over = False


def policy(inputs):
    time.sleep(0.08)
    return {"actions": behind if over and inputs["observation/state"].ravel()[5] > 1 else ahead}


site = start_site()
site.server(Kserve(policy).url, SMALL + NUMBERED + 'output.kind = "waypoints"\n', slots=4)
robots = [site.robot(limits="min_turn_radius_m = 1") for _ in range(3)]
for robot in robots:
    robot.drives()
over = not CONTROL
start = now()
time.sleep(15)
pace = robots[0].metres(start, start + 15) / 15
finish(pace < 0.4, f"on a path of 0.5 m/s, the sound robot drove {pace:.3f} m/s")
