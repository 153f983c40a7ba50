#!/usr/bin/python3
"""Without real-time priority, an overloaded host misses ticks.

Ten robots give up their privileges, and share one core with 60 ordinary busy loops for 25 s. A
timer with priority shows that the host did not stall. With --control the robots keep their
priority, which needs the right to it.
"""
import sys
import os
import time

from rig import CONTROL, Site, finish, need, spawn, wait_for

pin, site = ("taskset", "-c", max(os.sched_getaffinity(0))), Site()
robots = [site.robot(i + 1, prefix=pin, unprivileged=int(not CONTROL)) for i in range(10)]
for robot in robots:
    robot.tell("task v=0.5")
need(wait_for(lambda: any(r.speed() for r in robots), 15), "no robot drove")
need(
    not CONTROL or "no real-time priority" not in robots[0].said(),
    "real-time priority is not granted here",
)
hogs = [spawn("busy", *pin, sys.executable, "-S", "-c", "while True: pass") for _ in range(60)]
time.sleep(25)
for hog in hogs:
    hog.kill(), hog.wait()
gaps = []
for robot in robots:
    robot.end()
    c = robot.commands()
    gaps += [
        b.t - a.t
        for a, b in zip(c, c[1:])
        if b.t - a.t > 40000 and robot.stalled(a.t - 20000, a.t + 45000) < 8000
    ]
finish(
    bool(gaps),
    (
        f"{len(gaps)} gaps in the ticks with no stall of the host, of up to"
        f" {max(gaps, default=0) / 1e3:.0f} ms"
    ),
)
