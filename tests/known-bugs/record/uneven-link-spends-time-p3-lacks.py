#!/usr/bin/python3
"""A timeout base (50 ms, 1 m/s) is behind a link of 0.5 to 5 ms. Every second stop begins with a
lost command of a plan. The wheels must rest within 300 ms. With --control the link is steady."""
import time

from rig import Site, now
from script import CONTROL, finish, need, wait_for

robot = Site().robot(1, limits=dict(base_timeout_ms=50, expire_after_ms=1500), hand_min_us=500,
                     hand_max_us=500 if CONTROL else 5000)
robot.tell("task v=1 w=0")
time.sleep(6)  # The link has been as quick as it will be.
took = {"sleep 0": [], "fail": []}
for fault in [*took] * 20:
    need(wait_for(lambda: robot.speed() == 1000000, 20), "the robot did not drive")
    time.sleep((robot.tick_start(now()) + 30000 - now()) / 1e6)
    began = now()
    robot.tell(fault, "sleep 20000", "stop 1", "sleep 500000", "stop 0")
    time.sleep(0.55)
    brake = [c for c in robot.commands() if began < c.t < began + 500000 and c.v < 1000000]
    if brake and brake[0].v and robot.stalled(began, began + 400000) < 700:
        rests = [c.t + (50000 + c.v / 4 if c.v else 0) for c in brake]
        # The wheels rest by the first command that no other follows in time.
        rest = next(r for r, c in zip(rests, brake[1:] + [None]) if not c or c.t >= r)
        took[fault].append(round((rest - robot.tick_start(brake[0].t)) / 1e3))
alone, with_loss = took.values()
need(len(alone) >= 5 and len(with_loss) >= 5, "the host stalled too often")
finish(sum(ms > 301 for ms in alone + with_loss) >= 2,
       f"the latest rest came after {max(alone)} ms, and after {max(with_loss)} with a loss")
