#!/usr/bin/python3
"""After one skipped tick, a local stop still does not reach a timeout base that has left_at(),
if the pause caught a command on its way.

base_timeout_ms = 200 at 0.4 m/s. send() hands the command to a driver thread, which writes it 1
ms later. The process is paused for 22 ms in between. 5 ms after the thaw comes a local stop, and
the wheels must begin to slow within 40 ms of it, plus stalls. With --control the same pause
comes before the decision.
"""
import time

from rig import AFTER_WRITE, BEFORE_DECISION, CONTROL, CRUISE, STOP, Site, finish, need, wait_for

robot = Site().robot(
    1,
    limits=dict(base_timeout_ms=200, max_speed=0.4, max_turn_rate=0.6),
    hand_min_us=1000,
    hand_max_us=1000,
)
robot.tell("task v=0.4")
tries = bad = 0
for _ in range(8):
    need(wait_for(lambda: robot.speed() == 400000, 20), "the robot did not reach 0.4 m/s")
    robot.tell(
        f"aim {BEFORE_DECISION if CONTROL else AFTER_WRITE} {CRUISE} 22000 400000",
        "await 3000000",
        "sleep 5000",
        "stop 1",
    )
    time.sleep(1.2)
    stop, commands = robot.entries(STOP)[-1][0], robot.commands()
    last = [c for c in commands if c.t <= stop][-1]
    if last.v == 400000:
        slows = min(
            next(c.t for c in commands if c.t > stop and c.v < last.v),
            max(c.t for c in commands if c.v == last.v) + 200000,
        )
        stall = robot.stalls(stop, slows)
        print(
            f"0.4 m/s for {(slows - stop) / 1e3:.0f} ms after the stop; stalls meanwhile"
            f" {stall / 1e3:.1f} ms"
        )
        tries, bad = tries + 1, bad + (slows - stop > 40000 + stall)
    robot.tell("stop 0")
need(CONTROL or tries >= 3, "too few tries")  # In the control it is mostly braking before the stop.
finish(bad > 2, f"{bad} of {tries} stops did not begin on the next tick")
