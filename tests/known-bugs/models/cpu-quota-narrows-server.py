#!/usr/bin/python3
"""A 250 ms model runs 16 calls at once, and does not say so. For 15 s a quota lets it run for only
20 ms of each 100. Its four robots must keep 75% of their pace. This fails in about one run of ten.

--control: there is no quota.
"""
import time

from rig import Kserve, now, steady
from script import CONTROL, finish, start_site

throttled = False


def policy(_):
    time.sleep(0.25)
    if throttled:
        time.sleep(max(0, 0.08 - now() % 0.1))
    return {"actions": steady(0.5)}


def pace(seconds):
    start = now()
    time.sleep(seconds)
    return site.metres(start, start + seconds) / seconds


site = start_site()
site.server(Kserve(policy).url, slots=16)
for _ in range(4):
    site.robot().drives()
before = pace(4)
throttled = not CONTROL
time.sleep(5)
during = pace(10)
throttled = False
after = pace(20)
finish(min(during, after) <= 0.75 * before,
       f"{before:.2f} m/s before the quota, {during:.2f} under it, and {after:.2f} after")
