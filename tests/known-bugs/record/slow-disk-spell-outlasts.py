#!/usr/bin/python3
"""After a spell of slow syncs has ended, a robot stands for tens of seconds or minutes, on an
idle pool.

Each robot has a 50 ms base timeout and 30 ms of camera lag. Its syncs are slow for 8 s, and then
as before. It must drive within 5 s of that. Robots whose disks stay well share each pool, to
show that it serves. With --control no disk is slow.
"""
import os
import random
import time

from rig import CONTROL, Site, finish, need, now, wait_for
import threading

WATCH = int(os.environ.get("WATCH", 60))
# The model's time, and the usual and slow syncs in ms.
CASES = [(0.35, 0.3, 80), (0.35, 40, 75), (0.385, 0.3, 24)]
results = []


def trial(robot, case):
    time.sleep(random.random() * 3)
    seconds = 8 + random.random() * 4
    CONTROL or robot.tell(f"slow {seconds * 1e6:.0f} {case[2] * 1000}")
    time.sleep(seconds)
    mended = now()
    drove = wait_for(lambda: any(c.v and c.t > mended for c in robot.commands()[-30:]), WATCH)
    results.append((case, (now() - mended) / 1e6, drove))


robots, well = [], []
for n, case in enumerate(CASES):
    site = Site(slots=48, seconds=case[0], number=n)
    for i in range(5):
        robot = site.robot(
            10 * n + i + 1,
            limits=dict(base_timeout_ms=50),
            camera_lag_us=30000,
            sync_us=int(case[1] * 1000),
        )
        robot.tell("task v=0.5")
        (robots if i else well).append((robot, case))
need(all(wait_for(r.speed, 15) for r, _ in robots + well), "a robot did not drive")
time.sleep(4)
threads = [threading.Thread(target=trial, args=pair) for pair in robots]
[t.start() for t in threads], [t.join() for t in threads]
need(all(wait_for(r.speed, 3) for r, _ in well), "a robot with a sound disk stopped too")
for case in CASES:
    print(
        (
            f"model {case[0] * 1000:.0f} ms, syncs {case[1]} -> {case[2]} -> {case[1]} ms: drove"
            " again after"
        ),
        ", ".join(f"{'' if drove else 'over '}{s:.1f}" for c, s, drove in results if c == case),
        "s",
    )
if os.environ.get("KEEP"):
    print(
        *[
            line
            for line in robots[-1][0].shown().splitlines()
            if "  plan " not in line and "at rest" not in line
        ][-8:],
        sep="\n",
    )
late = sum(s > 5 for _, s, _ in results)
finish(
    late > 0,
    (
        f"{late} of {len(results)} robots stood for over 5 s after their disk had mended; the"
        f" longest {max(s for _, s, _ in results):.1f} s"
    ),
)
