#!/usr/bin/python3
"""A batching model is reloaded under the same version, and then swaps the first two rows of each
batch. Its plans jump about from frame to frame, so no robot's last one says whose a plan is.

--control: the reload changes the version.
"""
import time

from rig import Kserve, NUMBERED, SMALL, Site, now, steady
from script import CONTROL, finish, need

flawed = False


def policy(inputs):
    states, swaps = inputs["observation/state"], flawed
    time.sleep(0.06 + 0.003 * len(states))
    # A robot's number shows only in the sign of a slight turn.
    actions = [steady(0.2 + float(state[0]) * 997 % 0.6, 0.02 if state[5] % 2 else -0.02)
               for state in states]
    if swaps and len(actions) > 3:
        actions[0], actions[1] = actions[1], actions[0]
    return {"actions": actions}


site, model = Site(), Kserve(policy)
site.server(model.url, SMALL + NUMBERED + "max_batch = 6\n")
for _ in range(10):
    site.robot()
time.sleep(15)
model.version = "2" if CONTROL else "1"
time.sleep(0.01)
flawed, start = True, now()
time.sleep(15)
need(site.metres() > 20, "the robots did not drive")
wrong = [tick[0] for number, robot in enumerate(site.robots, 1) for tick in robot.ticks()
         if tick[2] * (1 if number % 2 else -1) < 0]
finish(wrong, f"{len(wrong)} ticks turned on another robot's plan, the last"
       f" {max(wrong, default=start) - start:.0f} s after the reload")
