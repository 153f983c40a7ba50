#!/usr/bin/python3
"""After a freeze between decision and write, a base that only knows a timeout applies the stale
command.

The robot cruises at 1 m/s with base_timeout_ms = 50. The process pauses for 700 ms just before a
write, so the wheels come to rest. No command may then move them before a fresh plan. With
--control the pause comes just after the write.
"""

from rig import AFTER_WRITE, BEFORE_WRITE, CRUISE, Site
from script import CONTROL, finish, need, wait_for

robot = Site().robot(1, limits=dict(base_timeout_ms=50))
robot.tell("task v=1")
need(wait_for(robot.speed, 15), "the robot did not drive")
firsts = []
for _ in range(6):
    if struck := robot.strike(
        AFTER_WRITE if CONTROL else BEFORE_WRITE,
        CRUISE,
        700000,
        speed=1000000,
        seconds=6,
        alone=False,
    ):
        firsts.append(struck[1][0].v)
need(len(firsts) >= 3, "too few pauses struck")
broken = sum(v > 30000 for v in firsts)
finish(
    broken > 0,
    (
        f"{broken} of {len(firsts)} pauses ended with a jump from rest, to as much as"
        f" {max(firsts) / 1e6:.2f} m/s"
    ),
)
