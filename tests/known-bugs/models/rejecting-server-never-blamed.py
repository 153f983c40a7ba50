#!/usr/bin/python3
"""The model of one of four servers starts to answer every call with status 400. The other three
are ample. What do the robots lose?

--control: it answers with status 500.
"""
from functools import partial
import os
import time

from rig import CONTROL, Kserve, Site, finish, need, now, steady, wait_for

STATUS = 500 if CONTROL else 400
broken, calls = None, []


def policy(server, inputs):
    calls.append((now(), server))
    if server == broken:
        return STATUS, "CUDA error: an illegal memory access was encountered"
    time.sleep(float(os.environ.get("MODEL_S", 0.1)))
    return {"actions": steady(0.5)}


site = Site()
for server in range(int(os.environ.get("SERVERS", 4))):
    site.server(Kserve(partial(policy, server)).url, slots=int(os.environ.get("SLOTS", 2)))
for _ in range(int(os.environ.get("ROBOTS", 4))):
    site.robot()
need(
    wait_for(lambda: all(robot.metres() > 1 for robot in site.robots), 40),
    "the robots did not drive",
)
start = now()
time.sleep(10)
before = site.metres(start, start + 10) / 10
broken, start = calls[-1][1], now() + 5  # One that is in use.
time.sleep(25)
after = site.metres(start, start + 20) / 20
print(site.status())
late = [server for at, server in calls if at > start]
finish(
    after > 0.7 * before,
    (
        f"the fleet drove {before:.2f} m/s before and {after:.2f} after ({after / before:.0%}); "
        f"the broken model got {late.count(broken)} of {len(late)} calls in those 20 s"
    ),
)
