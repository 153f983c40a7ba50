#!/usr/bin/python3
"""Robot 1 is pinned to nav-1 (350 ms), and drives. Robot 2 has no pin, and a camera too slow for
nav-1. A quick server of nav-2 joins. Robot 2 must then drive.

--control: robot 1 has no pin.
"""
import time

from rig import CONTROL, Model, Site, finish, need, now

site = Site()
relay = site.relay("relay-a")
old, new = Model(0.35, "nav-1"), Model(0.05, "nav-2")
site.server(old, [relay.address], slots=8)
first = site.robot([relay.address], top="" if CONTROL else 'model_version = "nav-1"')
need(first.first_plan_after(now(), 15) is not None, "robot 1 did not drive")
second = site.robot([relay.address], lag_ms=200)
time.sleep(3)
site.server(new, [relay.address], slots=4)
wait = second.first_plan_after(now(), 45)
print(relay.status())
need(first.answers(now() - 2), "robot 1 stopped")
finish(
    wait is not None,
    (
        f"robot 2 had a plan after {wait:.1f} s"
        if wait
        else f"robot 2 had no plan in 45 s; the quick server had {len(new.calls)} calls"
    ),
)
