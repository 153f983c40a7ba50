#!/usr/bin/python3
"""One robot, an ample pool and a lossless 5 Mbit/s uplink. Its frames have 80 kB, so each takes
136 ms, and it needs about four a second. Its camera gives 15 a second; in the control, 5."""
import time

from rig import CONTROL, Model, Site, finish, need, now, picture, wait_for

robots = []
for _ in range(3):
    site, model = Site(), Model(0.15)
    seeds = site.relays(2, "robot")
    site.spoil(up=5)
    site.server(model, seeds, slots=6)
    robots.append((site.robot(seeds, picture(80_000), fps=5 if CONTROL else 15), model))
need(
    wait_for(lambda: all(robot.epochs() for robot, _ in robots), 20),
    "not all robots have found a relay",
)
start = now() + 5
time.sleep(35.3)
for robot, model in robots:
    print(
        f"{robot.speed(start, start + 30):.2f} m/s; {robot.site.carried()[0] // 67} frames sent, "
        f"{len(model.calls)} reached the model, {len(robot.answers())} gave plans"
    )
if not CONTROL:
    print(robots[0][0].site.all_relays[0].status().split("\n\n")[0])
slow = sum(robot.speed(start, start + 30) < 0.7 for robot, _ in robots)
finish(slow == 0, f"{slow} of 3 robots average under 0.7 m/s")
