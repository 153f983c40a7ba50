#!/usr/bin/python3
"""A timeout controller (50 ms, 1 m/s) reads a descriptor_base's pipe 150 times a second. Early in a
local stop it once skips 22 ms of reads. The brake must go on, and rest come within 300 ms. With
--control it skips none.
"""
import os
import random
import sys
import time

from rig import Site, now
from script import CONTROL, ROOT, finish, need

FRAME = (ROOT / "tests/known-bugs/watch/frame.jpg").read_bytes()
PERIOD = 0.0067


def drive(config):
    import leash

    with leash.Robot(config, leash.descriptor_base(1, "{linear_m_s}\n")) as robot:
        robot.set_task("go")
        filmed = 0
        for line in sys.stdin:
            at, speed, stop = map(float, line.split())
            robot.set_local_stop(bool(stop))
            robot.add_odometry(at, speed, 0)
            if now() > filmed + 0.06:
                robot.add_frame(filmed := now(), FRAME, [0] * 5)


def poll(stop, reads=True):
    time.sleep(PERIOD - now() % PERIOD)
    try:
        got.extend((now(), float(v)) for v in (os.read(pipe, 999).split() if reads else []))
    except BlockingIOError:
        pass
    at, speed = got[-1]
    print(now(), max(0, speed - 4 * max(0, now() - at - 0.05)), stop, file=robot.stdin, flush=True)


if "--robot" in sys.argv:
    sys.exit(drive(sys.argv[2]))
site = Site()
site.model.plan = lambda _: {"actions": [1.0, 0.0] * 40}
robot = site.robot(site.config(limits="expire_after_ms = 1500\nbase_timeout_ms = 50\n"))
pipe, got, stops = robot.stdout.fileno(), [(0, 0)], []
os.set_blocking(pipe, False)
os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(30))
for _ in range(25):
    end = now() + 15
    while [speed for _, speed in got[-10:]] != [1] * 10:
        need(now() < end, "the robot did not drive")
        poll(0)
    began = now()
    skips = began + random.uniform(0.04, 0.1)
    while now() < began + 0.6:
        poll(1, CONTROL or not skips < now() < skips + 0.022)
    brake = [(at, speed) for at, speed in got if at > began and speed < 1]
    last = next((i for i, (_, speed) in enumerate(brake) if not speed), len(brake)) - 1
    if last >= 0 and brake[last][1] > 0.1:
        at, speed = brake[last]
        stops.append((speed, round((at + 0.05 + speed / 4 - brake[0][0]) * 1e3)))
finish(len(stops) >= 4, f"{len(stops)} of 25 brakes ended early. Their last m/s, and the ms from "
       f"the first braking command until rest: {stops}")
