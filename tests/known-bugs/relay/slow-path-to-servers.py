#!/usr/bin/python3
"""The path between the steering relay and the servers gains 60 ms each way. The standby's is
sound, so the robots must move there and drive on.

--control: it gains 100 ms, which is too much for any plan.
"""
import random
import time

from rig import CONTROL, Model, Site, finish, need, now


def answer(robot):
    time.sleep(0.35 * random.lognormvariate(0, 0.08))
    return 200, 1.0


site = Site()
a = site.relay_behind_proxy("relay-a", [], "server")
b = site.relay("relay-b", [a.address])
model = Model(answer=answer)
for _ in range(3):
    site.server(model, [a.address], slots=8)
robots = [site.robot([a.address]) for _ in range(4)]


def speed(seconds):
    start = now()
    time.sleep(seconds)
    return sum(robot.metres(start) for robot in robots) / len(robots) / seconds


time.sleep(8)
before = speed(4)
need(before > 0.6 and a.metric("leash_relay_robots") == 4, "the robots did not drive at relay a")
a.spoil(0.1 if CONTROL else 0.06, 0)
time.sleep(5)
after = speed(25)
print(a.status())
finish(
    after > before / 2,
    (
        f"{before:.2f} m/s before and {after:.2f} after; {b.metric('leash_relay_robots'):.0f} of 4"
        " robots moved"
    ),
)
