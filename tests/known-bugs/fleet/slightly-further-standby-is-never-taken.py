#!/usr/bin/env python3
"""The standby is 15 ms each way further from the robots. The steering relay's path to the servers
gains 60 ms each way. The fleet must drive about as far as it does with that relay dead.

--control: the standby is 3 ms further.
"""
import time

from rig import CONTROL, Site, finish, need, now


def both(a, b, **how):
    return [[a, b, how], [b, a, how]]


def speed(seconds):
    start = now()
    time.sleep(seconds)
    return sum(r.speed(start, now()) for r in robots) / len(robots)


site = Site(relays=2, servers=3, slots=8, seconds=0.33, proxy=True)
robots = [site.robot(i, bytes=800) for i in range(4)]
for r in robots:
    r.tell("task v=1")
time.sleep(8)
steering = robots[0].relay()
further = both("bot.*", f"relay-{1 - int(steering[-1])}", delay=0.003 if CONTROL else 0.015)
site.rules(*further)
before = speed(4)
need(before > 0.6 and all(r.relay() == steering for r in robots), "the fleet does not drive")
site.rules(*further, *both("gpu.*", steering, delay=0.06))
time.sleep(10)
after, stayed = speed(35), sum(r.relay() == steering for r in robots)
site.relays[int(steering[-1])].kill()
time.sleep(4)
dead = speed(8)
need(dead > 0.6, "the standby does not serve the fleet")
finish(
    after < 0.7 * dead,
    (
        f"{before:.2f} m/s before, {after:.2f} after, {dead:.2f} with that relay dead; {stayed} of"
        " 4 stayed"
    ),
)
