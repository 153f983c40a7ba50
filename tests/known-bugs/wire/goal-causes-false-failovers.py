#!/usr/bin/python3
"""A lossless 5 Mbit/s uplink whose flows take turns, as under fq_codel, and two sound relays.
Each robot gets a task with a 150 kB goal. The control's uplink is first in, first out."""
import time

from rig import CONTROL, Model, Site, finish, need, now, picture

robots = []
for _ in range(4):
    site = Site()
    seeds = site.relays(2, "robot")
    site.spoil(up=5, fair=0 if CONTROL else 1)
    site.server(Model(0.15), seeds, slots=4, goal=True)
    robots.append(site.robot(seeds, picture(1000)))
time.sleep(8)
need(
    all(robot.speed(now() - 3.2, now() - 0.2) > 0.7 for robot in robots),
    "the robots do not drive even with no goal",
)
goal, before, start = (
    picture(150_000),
    [(robot.site.carried()[0], robot.epochs()) for robot in robots],
    now(),
)
for robot in robots:
    robot.order(f"task 2 {goal}")
time.sleep(8)
copies = [(robot.site.carried()[0] - packets) / 126 for robot, (packets, _) in zip(robots, before)]
for robot, sent, (_, epochs) in zip(robots, copies, before):
    wait = (
        min(
            (at for at, words in robot.answers(start) if "task=2.000000" in words),
            default=float("inf"),
        )
        - start
    )
    print(
        f"{robot.epochs() - epochs} moves, {sent:.0f} copies of the goal, first plan after"
        f" {wait:.2f} s"
    )
again = sum(sent > 2.5 for sent in copies)
finish(
    again < 2, f"{again} of 4 robots sent the goal three times or more, with no loss and no fault"
)
