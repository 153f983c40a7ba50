#!/usr/bin/python3
"""Five robots share six one-slot servers of a 200 ms model. On 3 in 10 of robot 1's frames the
model takes 3 s. The other four must drive about as far as they do without it.

--control: it takes 3 s on all of them.
"""
import random
import time

from rig import CONTROL, Model, Site, finish, need, now

share = 0


def answer(robot):
    time.sleep(3 if robot == 1 and random.random() < share else 0.2)
    return 200, 1.0


def speed(seconds):
    start = now()
    time.sleep(seconds)
    return sum(robot.metres(start) for robot in robots[1:]) / 4 / seconds


site = Site()
relay = site.relay("relay-a")
for _ in range(6):
    site.server(Model(answer=answer), [relay.address])
robots = [site.robot([relay.address]) for _ in range(5)]
time.sleep(6)
before = speed(4)
need(before > 0.9, "the pool is not enough for all five")
share = 1 if CONTROL else 0.3
time.sleep(10)
beside = speed(45)
finish(beside > 0.9 * before, f"the other four: {before:.2f} m/s before, and {beside:.2f} after")
