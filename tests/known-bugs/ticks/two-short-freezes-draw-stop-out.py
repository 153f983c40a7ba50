#!/usr/bin/python3
"""base_timeout_ms = 200 at 0.4 m/s, as in docs/robots.md. A local stop is pressed. The process
is paused for 25 ms in the send() of each of the first two brake commands, after the write, so no
command reaches the base late. The wheels must rest within 300 ms.

--before pauses before the write.   --ms N sets the pauses.   --control: the same two pauses come
just before a tick's decision.
"""
import sys
import time

from rig import (
    AFTER_WRITE,
    BEFORE_DECISION,
    BEFORE_WRITE,
    CONTROL,
    FALLING,
    PAUSE,
    STOP,
    Site,
    finish,
    need,
    wait_for,
)

us = int(sys.argv[sys.argv.index("--ms") + 1]) * 1000 if "--ms" in sys.argv else 25000
robot = Site().robot(1, limits=dict(base_timeout_ms=200, max_speed=0.4, max_turn_rate=0.6))
robot.tell("task v=0.4")
place = BEFORE_DECISION if CONTROL else BEFORE_WRITE if "--before" in sys.argv else AFTER_WRITE
tries = bad = 0
for _ in range(8):
    need(wait_for(lambda: robot.speed() == 400000, 20), "the robot did not reach 0.4 m/s")
    count = len(robot.entries(PAUSE))
    robot.tell(f"aim {place} {FALLING} {us} 400000", "stop 1", "await 200000")
    wait_for(lambda: len(robot.entries(PAUSE)) > count, 0.5)
    robot.tell(f"aim {place} {FALLING} {us} 1")
    time.sleep(1.2)
    robot.tell("aim 0 0 0 0")
    stop, pauses = robot.entries(STOP)[-1][0], robot.entries(PAUSE)[count:]
    commands = [c for c in robot.commands() if c.t > stop - 30000]
    moving = [c for c in commands if c.v][-1]
    zero = next(c for c in commands if c.t > moving.t)
    rest = min(zero.t, moving.t + 200000 + moving.v // 4) - stop
    stall = robot.stalls(stop, stop + rest)
    print(
        (
            f"{len(pauses)} pauses, {stall / 1e3:.0f} ms of stalls in all; rest {rest / 1e3:.0f} ms"
            " after the stop;"
        ),
        [(round((c.t - stop) / 1e3), c.v / 1e6) for c in commands if c.t <= zero.t],
    )
    if len(pauses) == 2 and stall < 2 * us + 60000:
        tries, bad = tries + 1, bad + (rest > 300000)
    robot.tell("stop 0")
need(tries >= 4, "too few tries were free of other stalls")
finish(bad > 1, f"{bad} of {tries} stops took over 300 ms")
