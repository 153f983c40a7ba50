#!/usr/bin/python3
"""A site of 609 robots, so two relays steer. 600 are parked. Eight unpinned robots drive on 24
slots of one version. Then one more robot pins that same version. The eight must drive on.

--control: it pins nothing.
"""
import time

from rig import CONTROL, Model, Site, finish, need, now, wait_for

site = Site()
a = site.relay("relay-a")
b = site.relay("relay-b", [a.address])
seeds = [a.address, b.address]
model = Model(0.1, "nav-1")
for _ in range(3):
    site.server(model, seeds, slots=8)
site.parked(600, seeds)
robots = [site.robot(seeds, limits="expire_after_ms = 1000") for _ in range(8)]
other = site.robot(seeds, task=False)
need(
    wait_for(lambda: min(relay.metric("leash_relay_robots") for relay in (a, b)) > 270, 40),
    "two relays did not steer",
)


def speeds(seconds):
    time.sleep(6)
    start = now()
    time.sleep(seconds)
    return sorted(round(robot.metres(start) / seconds, 2) for robot in robots)


before = speeds(6)
need(before[0] > 0.4, f"the robots did not all drive at first: {before}")
if not CONTROL:
    other.order("model nav-1")
after = speeds(25)
print(
    "\n".join(
        line
        for line in a.status().splitlines()
        if "parked" not in line or line.startswith("Robots")
    )
)
finish(after[0] > 0.2, f"m/s of the eight robots, before: {before}; after: {after}")
