#!/usr/bin/env python3
"""The model takes 2 s over any call that holds one robot's frame. Its frames go to each GPU of the
pod in turn, so the other robots lose most of their metres. With --lone, each GPU has a server."""
import sys
import time

import numpy as np

from rig import NUMBERED, SMALL, Kserve, need, now, steady
from script import CONTROL, finish, start_site

ODD, SPEED, SECONDS = 99, 0.5, 20


def policy(inputs):
    states = inputs["observation/state"].reshape(-1, 6)
    time.sleep(2 if ODD in states[:, 5] else 0.12 + 0.003 * len(states))
    return {"actions": np.stack([steady(SPEED, 0.5 * np.sin(9 * row.sum())) for row in states])}


def share_driven(seconds):
    began = now()
    time.sleep(seconds)
    return sum(robot.metres(began) for robot in others) / (len(others) * SPEED * (now() - began))


site = start_site()
urls = [Kserve(policy).url for _ in range(2)]
for url in urls if "--lone" in sys.argv else [urls]:
    site.server(url, SMALL + NUMBERED + "max_batch = 6\n")
odd, *others = (site.robot() for _ in range(8))
others[-1].drives(seconds=60)
need(any(share_driven(5) > 0.85 for _ in range(10)), "the fleet never drove well")
if not CONTROL:
    odd.do(f"number = {ODD}")
share = share_driven(SECONDS)
print(site.status().stdout.split("\n\n")[0])
finish(share < 0.5, f"the other robots drove {share:.0%} of the time")
