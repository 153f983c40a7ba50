#!/usr/bin/python3
"""A link to the base of 2.7 ms that is now and then quick (0.1 ms, one command in 50) loses a
tick in full stops from 1 m/s.

No pause. A stop counts only if its shortest step, which no stall lengthened, would alone lose
the tick. With --control the link is always 2.7 ms.
"""
import time

from rig import CONTROL, STOP, Site, finish, need, wait_for

robot = Site().robot(1, hand_min_us=2700, hand_max_us=2700, quick_every=0 if CONTROL else 50)
robot.tell("task v=1")
time.sleep(3)
tries = bad = 0
for _ in range(10):
    need(wait_for(lambda: robot.speed() == 1000000, 20), "the robot did not reach 1 m/s")
    time.sleep(0.2)
    robot.tell("stop 1")
    time.sleep(0.8)
    stop = robot.entries(STOP)[-1][0]
    commands = [c for c in robot.commands() if stop < c.t < stop + 700000]
    gap = max(b.t - a.t for a, b in zip(commands, commands[1:]))
    link, stall = max(c.t - c.began for c in commands[:13]), robot.stalled(
        stop - 40000, stop + 300000
    )
    print(
        (
            f"longest gap {gap / 1e3:.0f} ms, link at most {link / 1e3:.2f} ms, stall"
            f" {stall / 1e3:.1f} ms; ms into each tick:"
        ),
        [round((c.t - c.until + 40000) / 1e3, 1) for c in commands[:14]],
    )
    # Stalls only add to a step. So the least wait, of those after an ordinary command, is the
    # loop's own.
    own = min(
        [
            b.began - a.began
            for a, b in zip(commands, commands[1:])
            if 0 < b.v < a.v and a.t - a.began > 2500
        ],
        default=0,
    )
    print(f"  each step took at least {own / 1e3:.2f} ms")
    tries, bad = tries + 1, bad + (
        any(c.t > c.by for c in commands) and 2700 + 11 * (own - 20000) > 20000
    )
    robot.tell("stop 0")
robot.end()
finish(bad > 2, f"{bad} of {tries} stops lost ticks, where the loop's own waits suffice for that")
