#!/usr/bin/python3
"""A timeout base (100 ms, 0.72 m/s, so 20 ms to spare) is behind a link of 0.5 to 5 ms, and loses
one command of a local stop. No later step may come over 1 ms too soon. With --control none is lost.
"""
import time

from rig import Site, now, too_soon
from script import CONTROL, finish, need, wait_for

limits = dict(base_timeout_ms=100, max_speed=0.72, max_turn_rate=1, expire_after_ms=1500)
robot = Site().robot(1, limits=limits, hand_min_us=500, hand_max_us=5000)
robot.tell("task v=0.72 w=0")
time.sleep(6)  # The link has been as quick as it will be.
worst, late = [], 0
for _ in range(20):
    need(wait_for(lambda: robot.speed() == 720000, 20), "the robot did not drive")
    began = now()
    robot.tell("stop 1", "sleep 40000", "sleep 0" if CONTROL else "fail", "sleep 400000", "stop 0")
    time.sleep(0.5)
    brake = [c for c in robot.commands() if began < c.t < began + 400000 and c.v]
    if robot.stalled(began, began + 400000) < 700 and len(brake) > 1:
        worst.append(round(max(map(too_soon, brake, brake[1:])) / 1e3, 1))
        late += sum(c.t > c.by for c in brake)
need(len(worst) >= 8, "the host stalled too often")
finish(sum(ms > 1.5 for ms in worst) >= 2,
       f"{late} commands came late. ms too soon, the worst of each stop: {worst}")
