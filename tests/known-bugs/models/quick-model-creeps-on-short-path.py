#!/usr/bin/python3
"""A 45 ms model gives waypoints that lead 10 cm straight behind at 0.5 m/s, and stay there.

--control: the model takes 80 ms, so the path is over as its answer arrives, and is slowed.
"""
import time

import numpy as np

from rig import SMALL, Kserve
from script import CONTROL, finish, start_site

GOAL = -0.1


def policy(inputs):
    time.sleep(0.08 if CONTROL else 0.045)
    x, y, yaw = inputs["observation/state"][:3]
    ahead = (GOAL - complex(x, y)) * np.exp(-1j * yaw)
    path = ahead / abs(ahead) * np.minimum(np.arange(1, 21) * 0.05, abs(ahead))
    return {"actions": np.stack([path.real, path.imag], 1)}


site = start_site()
site.server(Kserve(policy).url, SMALL + 'output.kind = "waypoints"\n', slots=5)
robot = site.robot()
time.sleep(15)
left = abs(GOAL - complex(*robot.ticks()[-1][3:5]))
finish(left > 0.03, f"{left:.2f} m are left after 15 s")
