#!/usr/bin/python3
"""Two relays that cannot hear each other share an ample pool. Relay a has three robots of weight
8, and relay b five of weight 1. All eight must keep driving, since slots idle.

--control: all have weight 1.
"""
import itertools
import time

from rig import CONTROL, Model, Site, finish, need, now

site = Site()
a, b = site.relay("relay-a"), site.relay("relay-b")
model = Model(0.3)
for _ in range(4):
    site.server(model, [a.address, b.address], slots=7)
heavy = [site.robot([a.address], weight=1 if CONTROL else 8) for _ in range(3)]
light = [site.robot([b.address]) for _ in range(5)]
time.sleep(10)
start = now()
time.sleep(40)
busy = model.count(start) * 0.3 / 40
stands = []
for robot in light:
    times = [start] + [at for at, _ in robot.answers(start)] + [now()]
    stands.append(max(later - earlier for earlier, later in itertools.pairwise(times)))
print(b.status())
need(all(robot.metres(start) > 25 for robot in heavy), "relay a's robots did not drive")
finish(
    max(stands) < 5,
    (
        f"relay b's robots drove {sum(robot.metres(start) for robot in light) / 5:.1f} m each in 40"
        f" s, and stood up to {max(stands):.1f} s; {busy:.0f} of 28 slots were busy"
    ),
)
