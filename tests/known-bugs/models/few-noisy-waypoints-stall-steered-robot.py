#!/usr/bin/python3
"""A model gives five waypoints straight ahead at 0.1 m/s, each with 1 cm of noise. A steered robot
keeps that pace, and no plan is dropped as too tight.

--control: there are eight waypoints.
"""
import time

import numpy as np

from rig import SMALL, Kserve, now, slow
from script import CONTROL, finish, start_site

count = 8 if CONTROL else 5
random = np.random.default_rng(1)
path = np.stack([np.arange(1, count + 1) * 0.025, np.zeros(count)], 1)
site = start_site()
site.server(Kserve(slow(0.3, lambda: path + random.normal(0, 0.01, path.shape))).url,
            SMALL + 'output.kind = "waypoints"\noutput.step_ms = 250\n', slots=3)
robot = site.robot(limits="min_turn_radius_m = 1.5").drives(0.01)
start = now()
time.sleep(30)
pace = robot.metres(start, start + 30) / 30
said = [line.strip() for line in site.status().stdout.splitlines() if "radius" in line]
finish(pace < 0.07, f"on a straight path of 0.1 m/s, the robot drove {pace:.3f} m/s; {said[:1]}")
