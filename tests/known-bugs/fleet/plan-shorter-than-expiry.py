#!/usr/bin/env python3
"""No fault. One robot at expiry 1,500, 16 idle slots, and a 350 ms model whose plans cover 0.8
s. Control: the same plans at expiry 800."""
import time

from rig import CONTROL, Site, calls, finish, need, now, wait_for

site = Site(relays=1, servers=1, slots=16, seconds=0.35)
robot = site.robot(0, limits=dict(expire_after_ms=800 if CONTROL else 1500))
robot.tell("task v=1 steps=8")
need(wait_for(lambda: any(c.v for c in robot.commands()), 15), "the robot never drove")
time.sleep(4)
a = now()
time.sleep(10)
b = now()
cs = [c for c in robot.commands() if c.t > a]
stops, asked = sum(p.v > 0 and q.v == 0 for p, q in zip(cs, cs[1:])), sum(
    c["t"] > a for c in calls()
)
finish(
    robot.speed(a, b) < 0.7,
    (
        f"{robot.speed(a, b):.2f} m/s of 1, {stops} full stops and {asked} calls in 10 s, on 16"
        f" slots. Status: {site.status().split()[0]}"
    ),
)
