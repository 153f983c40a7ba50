#!/usr/bin/python3
"""Once, four robots hand over two pictures that are stamped 3 us apart; in the control, 20 ms.
Each has an idle pool. With --pool they share a short one with four others instead, which shows
the greater cost, but is noisier."""
import sys
import time

from rig import CONTROL, Model, Site, finish, need, now, wait_for

POOL = "--pool" in sys.argv
robots = []
for _ in range(1 if POOL else 4):
    site = Site()
    seeds = site.relays()
    site.server(Model(0.25 if POOL else 0.15), seeds, slots=4 if POOL else 8)
    robots += [site.robot(seeds, fps=10) for _ in range(8 if POOL else 1)]
need(wait_for(lambda: all(robot.answers() for robot in robots), 30), "not all robots drive")
time.sleep(14)
struck, span = (robots[::2], 80) if POOL else (robots, 15)
before = sum(robot.speed(now() - 5.5, now() - 0.5) for robot in struck) / 4
need(POOL or before > 0.98, f"the robots make only {before:.3f} m/s even before")
for robot in struck:
    robot.order(f"again {20_000 if CONTROL else 3}")
start = now() + 10
time.sleep(10.3 + span)
speed = sum(robot.speed(start, start + span) for robot in struck) / 4
if POOL:
    share = speed / (sum(robot.speed(start, start + span) for robot in robots[1::2]) / 4)
    finish(
        share > 0.83, f"from 10 to 90 s later, those four drive {share:.2f} of the others' metres"
    )
finish(speed > 0.975, f"{before:.3f} m/s before, and {speed:.3f} from 10 to 25 s later")
