#!/usr/bin/python3
"""A server that resumes from a pause gives its model frames that are long dead.

Eight robots share one server of eight slots and a 350 ms model. The server is paused for 1.2 s,
ten times. No call may begin for a frame that is already over 500 ms old. With --control the
server is not paused.
"""
import json
import random
import signal
import time

from rig import CONTROL, FRAME, Site, WORK, finish, need, now, wait_for

site = Site(slots=8, seconds=0.35)
robots = [site.robot(i + 1) for i in range(8)]
for robot in robots:
    robot.tell("task v=0.5")
need(wait_for(lambda: any(r.speed() for r in robots), 15), "the robots did not drive")
time.sleep(3)
pauses = []
for _ in range(10):
    began = now()
    CONTROL or site.servers[0].send_signal(signal.SIGSTOP)
    time.sleep(1.2)
    site.servers[0].send_signal(signal.SIGCONT)
    pauses.append((began, now())), time.sleep(2.5 + random.random() * 0.4)
captured = {secret: t for r in robots for t, _, secret, *_ in r.entries(FRAME)}
calls = [json.loads(line) for line in (WORK / "calls").read_text().splitlines()]
need(len(calls) > 100, "the model was hardly called")
dead = [
    (c["began"], c["began"] - captured[c["secret"]])
    for c in calls
    if c["began"] - captured[c["secret"]] > 500000
]
struck = sum(any(a < t < b + 200000 for t, _ in dead) for a, b in pauses)
finish(
    bool(dead),
    (
        f"{len(dead)} calls began for dead frames, up to"
        f" {max([age for _, age in dead], default=0) / 1e3:.0f} ms old, after {struck} of 10 pauses"
    ),
)
