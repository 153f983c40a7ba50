#!/usr/bin/python3
"""Robots are pinned to a canary, with a sound and idle fallback. At one site the canary takes
470 ms. At the other it hangs on robot 1's frames, and answers robot 2's. At both, robot 1 must
fall back and drive.

--control: the canary gives errors in place of those late answers.
"""
import random
import time

from rig import CONTROL, Model, Site, finish, need, now


def late(seconds):
    time.sleep(0.1 if CONTROL else seconds)
    return 400 if CONTROL else 200, 1.0


def well():
    time.sleep(0.1)
    return 200, 1.0


cases = {
    "a canary of 470 ms": lambda robot: (
        late(0.47 * random.lognormvariate(0, 0.02)) if robot else well()
    ),
    "a canary that hangs on one robot": lambda robot: late(0.9) if robot == 1 else well(),
}
fleets = {}
for case, answer in cases.items():
    site = Site()
    relay = site.relay("relay-a")
    old, canary = Model(0.1, "nav-1"), Model(version="nav-2", answer=answer)
    site.server(old, [relay.address], slots=4)
    for _ in range(2):
        site.server(canary, [relay.address], slots=8)
    robots = [site.robot([relay.address], top='model_version = "nav-1"') for _ in range(2)]
    need(
        all(robot.first_plan_after(now(), 15) is not None for robot in robots),
        "the robots did not drive at first",
    )
    fleets[case] = robots, old, canary
for index in (1, 0):
    for robots, _, _ in fleets.values():
        robots[index].order("model nav-2 nav-1")
    time.sleep(5)
start = now()
time.sleep(40)
finish(
    all(robots[0].metres(start) > 20 for robots, _, _ in fleets.values()),
    "; ".join(
        f"{case}: {robots[0].metres(start):.1f} m in 40 s, {canary.count(start, robot=1)} calls of"
        f" the canary, {old.count(start, robot=1)} of the fallback"
        for case, (robots, old, canary) in fleets.items()
    ),
)
