#!/usr/bin/python3
"""A timeout base (50 ms, 1 m/s) loses a command of a plan. A later command of that stop is held up
for 11 ms, and then the board freezes. The wheels must rest within 300 ms. With --control no command
is lost, and a local stop ends the lease."""
import time

from rig import AFTER_WRITE, BEFORE_WRITE, FALLING, Site, now
from script import CONTROL, finish, need, wait_for

robot = Site().robot(1, limits=dict(base_timeout_ms=50, expire_after_ms=1000), says_left=1)
robot.tell("task v=1 w=0")
took = []
for _ in range(6):
    need(wait_for(lambda: robot.speed() == 1000000, 20), "the robot did not drive")
    time.sleep((robot.tick_start(now()) + 30000 - now()) / 1e6)
    began = now()
    robot.tell("sleep 0" if CONTROL else "fail", "sleep 20000", "stop 1", "sleep 40000",
               f"aim {BEFORE_WRITE} {FALLING} 11000 0", "await 100000", "sleep 1000",
               f"aim {AFTER_WRITE} {FALLING} 500000 0")
    time.sleep(1.2)
    brake = [c for c in robot.commands() if c.t > began and 0 < c.v < 1000000]
    if brake and all(c.t <= c.by for c in brake):
        rest = brake[-1].t + 50000 + brake[-1].v / 4 - robot.tick_start(brake[0].t)
        took.append(round(rest / 1e3, 1))
    robot.tell("stop 0")
need(len(took) >= 3, "too few stops had every command in time")
finish(sum(t > 301 for t in took) >= 2, f"ms from the first braking tick until rest: {took}")
