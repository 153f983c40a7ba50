#!/usr/bin/python3
"""A base that hands commands on, and says through left_at() when they left, makes the loop skip
ticks with no stall.

The base's driver thread delivers each command 0.1 to 3 ms after send(), as a USB or CAN link
does. The robot is asked for 1 m/s, and parked again, ten times. No tick may be skipped, or put
off by over 7.7 ms, unless the host stalled. With --control the driver takes 0.1 to 0.3 ms.
"""
import sys
import time

from rig import CONTROL, Site, finish, need, now, wait_for

low, high = [int(a) for a in sys.argv[1:] if a.isdigit()][:2] or (100, 300 if CONTROL else 3000)
robot = Site().robot(1, hand_min_us=low, hand_max_us=high)
robot.tell("task v=0.1")
need(wait_for(robot.speed, 15), "the robot did not drive")
reached = []
for _ in range(10):
    robot.tell("task"), time.sleep(0.5)
    start = now()
    robot.tell("task v=1"), time.sleep(2)
    reached.append(max(c.v for c in robot.commands() if c.t > start))
robot.end()
commands, skips, latest = robot.commands(), 0, 0
origin = commands[0].until
for before, after in zip(commands, commands[1:]):
    ticks = [(c.sensed - origin) // 20000 for c in (before, after)]
    if (
        robot.stalled(before.t - 700000, after.t if ticks[1] - ticks[0] == 1 else before.t + 40000)
        > 2000
    ):
        continue
    latest = max(latest, (before.sensed - origin) % 20000)
    if ticks[1] - ticks[0] > 1:
        skips += 1
        print(
            f"at {before.v / 1e6:.2f} m/s, a tick ran"
            f" {(before.sensed - origin) % 20000 / 1e3:.1f} ms into its period, and then no command"
            f" came for {(after.t - before.t) / 1e3:.0f} ms"
        )
print("top speed of each run:", *(f"{v / 1e6:.2f}" for v in reached))
print(
    "the log:",
    *[line for line in robot.shown().splitlines() if "miss" in line.lower()][:2],
    sep="\n  ",
)
need(max(reached) > 200000, "the robot hardly drove")
finish(
    skips > 0 or latest > 10000,
    f"{skips} gaps in the ticks with no stall; ticks were put off by up to {latest / 1e3:.1f} ms",
)
