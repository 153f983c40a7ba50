#!/usr/bin/python3
"""Five relays and 61 robots. One robot loses its way to the first four relays, but still reaches
the fifth. It must drive on.

--control: the site has only 10 other robots.
"""
import time

from rig import CONTROL, Model, Site, finish, need, now

site = Site()
relays = []
for letter in "abcd":
    relays.append(
        site.relay_behind_proxy(f"relay-{letter}", [relay.address for relay in relays], "stray")
    )
seeds = [relay.address for relay in relays]
last = site.relay("relay-e", seeds)
site.server(Model(), seeds, slots=8)
time.sleep(2)
site.parked(10 if CONTROL else 60, seeds[:1])
robot = site.robot(seeds[:1], name="stray")
time.sleep(10)
need(robot.answers(now() - 1), "the robot did not drive at first")
for relay in relays:
    relay.spoil(0, 1)
back = robot.first_plan_after(now() + 1, 45)
print(last.status())
finish(
    back is not None,
    f"plans again after {back + 1:.1f} s" if back is not None else "no plan in 45 s",
)
