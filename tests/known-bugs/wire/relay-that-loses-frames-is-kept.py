#!/usr/bin/python3
"""Three robots drive through one of two relays. The way to it then narrows to 100 Mbit/s with a
queue of 20 packets, so that heartbeats pass and 50 kB frames do not. In the control it loses 30%
of all packets at random instead."""
import time

from rig import CONTROL, Model, Site, finish, need, now, picture, wait_for

site = Site()
seeds = site.relays(2, "robot")
site.server(Model(0.15), seeds, slots=8)
robots = [site.robot(seeds, picture(50_000)) for _ in range(3)]
time.sleep(8)
need(
    wait_for(lambda: all(robot.speed(now() - 3.2, now() - 0.2) > 0.8 for robot in robots), 30),
    "the robots do not drive",
)
names = {robot.said().split("attached to ")[-1][0] for robot in robots}
need(len(names) == 1, "the robots are not at one relay")
relay = site.all_relays["ab".index(*names)]
site.spoil(only=relay.port, **({"loss": 0.3} if CONTROL else {"up": 100, "queue": 20}))
start, epochs = now(), [robot.epochs() for robot in robots]
time.sleep(40.3)
speeds = [robot.speed(start + 10, start + 40) for robot in robots]
for robot, speed, before in zip(robots, speeds, epochs):
    print(
        f"{speed:.2f} m/s, {len(robot.answers(start + 1))} plans, {robot.epochs() - before} moves"
    )
stand = sum(speed < 0.5 for speed in speeds)
finish(stand == 0, f"{stand} of 3 robots stand from 10 to 40 s later, beside a sound relay")
