#!/usr/bin/python3
"""Twenty robots with cameras of 5 frames a second, on an idle pool. Each gets a task at a relay
that has yet to see a frame of it. All must have a plan within 5 s. Up to 15 rounds.

--control: 15 frames a second.
"""
import os
import random
import time

from rig import CONTROL, Model, Site, finish, need, now

site = Site()
relay = site.relay("relay-a")
model = Model(0.1)
for _ in range(2):
    site.server(model, [relay.address], slots=16)
first = site.robot([relay.address])
fps = 15 if CONTROL else float(os.environ.get("FPS", 5))
robots = [
    site.robot([relay.address], fps=fps, task=False, limits="expire_after_ms = 1500")
    for _ in range(20)
]
waits = []
while len(waits) < 300 and max(waits, default=0) < 5:
    time.sleep(3)
    need(first.answers(now() - 1), "the first robot does not drive")
    given = []
    for robot in robots:
        robot.order("task go")
        given.append(now())
        time.sleep(random.random() * 0.05)
    waits += [robot.first_plan_after(at, 20) or 20 for robot, at in zip(robots, given)]
    for robot, at, wait in zip(robots, given, waits[-20:]):
        if wait > 2:
            print(
                f"robot {robot.number} waited {wait:.1f} s, with"
                f" {model.count(at, at + wait - 0.3, robot.number)} calls meanwhile"
            )
        robot.order("task")
    relay.stop()
    relay.start()
finish(
    max(waits) < 5,
    (
        f"the longest of {len(waits)} waits for a first plan:"
        f" {[round(wait, 1) for wait in sorted(waits)[-4:]]} s"
    ),
)
