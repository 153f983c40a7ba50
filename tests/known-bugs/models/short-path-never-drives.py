#!/usr/bin/python3
"""A 350 ms model gives waypoints that lead 15 cm ahead at 0.5 m/s, and stay there.

--control: they lead 50 cm ahead.
"""
import time

from rig import SMALL, Kserve
from script import CONTROL, finish, start_site


def policy(inputs):
    time.sleep(0.35)
    return {"actions": [[min(0.05 * step, 0.5 if CONTROL else 0.15), 0] for step in range(1, 21)]}


site = start_site()
site.server(Kserve(policy).url, SMALL + 'output.kind = "waypoints"\n')
site.robot()
time.sleep(10)
finish(site.metres() <= 0.03, f"{site.metres():.2f} m in 10 s")
