#!/usr/bin/env python3
"""12 robots on two slots of a 100 ms model, which is ample. One gets an instruction on which the
model takes 2 s. Control: it gets one for which the model plans over the limits, so it is just as
unservable."""
import time

from rig import CONTROL, Site, calls, finish, need, now

site = Site(relays=1, servers=2, slots=1, seconds=0.1)
robots = [site.robot(i, limits=dict(expire_after_ms=1500), bytes=800) for i in range(12)]
for r in robots:
    r.tell("task v=1")


def pace(seconds):
    a = now()
    time.sleep(seconds)
    b = now()
    return sum(r.speed(a, b) for r in robots[1:]) / 11, sum(
        c["robot"] == 0 and c["t"] > a for c in calls()
    )


time.sleep(8)
before, _ = pace(3)
need(before > 0.9, f"only {before:.2f} m/s at first")
robots[0].tell("task v=1 over=1" if CONTROL else "task v=1 takes=2")
time.sleep(15)
after, trials = pace(20)
print(site.status().splitlines()[0])
finish(
    after < 0.8,
    (
        f"the other 11: {before:.2f} m/s each before, {after:.2f} from 15 to 35 s after. bot-0 had"
        f" {trials} calls in those 20 s"
    ),
)
