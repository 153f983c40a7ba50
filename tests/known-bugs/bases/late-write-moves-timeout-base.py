#!/usr/bin/python3
"""A robot cruises at 0.8 m/s on a base that only knows a timeout. Its process freezes for 700 ms
just before a write, so the wheels come to rest. No command may then move them before a fresh plan.

--control: the freeze comes just after the write. """
from rig import need, wait_for
from rig.recording import AFTER_WRITE, BEFORE_WRITE, CRUISE, RecordingRobot, serve_as_told
from script import CONTROL, finish, start_site

site = start_site()
serve_as_told(site)
robot = RecordingRobot(site, limits={"base_timeout_ms": 50})
robot.tell("task v=0.8")
need(wait_for(robot.speed, 15), "the robot did not drive")
firsts = []
for _ in range(6):
    if struck := robot.strike(AFTER_WRITE if CONTROL else BEFORE_WRITE, CRUISE, 700000,
                              speed=800000, seconds=6, alone=False):
        firsts.append(struck[1][0].v)
need(len(firsts) >= 3, "too few freezes struck")
broken = sum(v > 30000 for v in firsts)
finish(broken, f"{broken} of {len(firsts)} freezes ended with a jump from rest, to as much as "
       f"{max(firsts) / 1e6:.2f} m/s")
