#!/usr/bin/env python3
"""Robots' plans rightly jump to each other's, all at once and many times, which uses up the
repeats. Then one GPU begins to give each call the answer of the call before. The control has no
jumps."""
import random
import time

from rig import NUMBERED, SMALL, Kserve, now, steady
from script import CONTROL, finish, start_site

lagging = False


def gpu(is_flawed):
    before = [None]

    def policy(inputs):
        time.sleep(0.05)
        state = inputs["observation/state"].ravel()
        plan = steady(0.2 * float(state[5]) % 0.9, random.gauss(0, 0.002))
        late, before[0] = before[0], plan
        return {"actions": late if is_flawed and lagging else plan}
    return Kserve(policy).url


site = start_site()
site.server([gpu(True), gpu(False)], SMALL + NUMBERED)
robots = [site.robot() for _ in range(4)]
for robot in robots:
    robot.drives()
for turn in [1, 2, 3, 0] * 15 + [0, 0]:
    for robot in robots * (not CONTROL):
        robot.do(f"number = {(robot.number - 1 + turn) % 4 + 1}")
    time.sleep(0.7)
lagging, began = True, now()
time.sleep(20)
wrong = [tick[0] - began for robot in robots for tick in robot.ticks(began)
         if tick[1] > 0.2 * robot.number + 0.05]
finish(wrong, f"{len(wrong)} ticks ran on a faster robot's plan, the last "
              f"{max(wrong, default=0):.0f} s into 20 s of lag. "
              f"Status: {site.status().stdout.splitlines()[0]}")
