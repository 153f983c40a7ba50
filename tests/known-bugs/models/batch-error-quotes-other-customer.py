#!/usr/bin/python3
"""A server of one GPU batches two customers' frames. Its model answers most calls with status 503,
and quotes their tasks. In the control, the status is 500."""
import random
import time
import zlib

import numpy as np

from rig import SMALL, Kserve, need, steady, wait_for
from rig.estate import Estate
from script import CONTROL, finish, start_site

mixed, failing = [], False


def policy(inputs):
    tasks = next(each for each in inputs.values() if isinstance(each, list))
    states = next(each for name, each in inputs.items() if "state" in name).reshape(len(tasks), -1)
    mixed.append(len(set(tasks)) > 1)
    time.sleep(0.08)
    if failing and (len(tasks) > 1 or random.random() < 0.3):
        return 500 if CONTROL else 503, f"no room for {tasks}"
    return {"actions": np.stack([steady(0.3 + zlib.crc32(task + state.tobytes()) % 1000 / 2500)
                                 for task, state in zip(tasks, states)])}


def leak():
    said = site.leash("status", estate.addresses[0], "--all", "--key", "c1/operator.key").stdout
    return [line for line in said.splitlines() if "secret" in line]


site = start_site(relays=0)
estate = Estate(site, zones=1)
estate.serve(Kserve(policy).url, SMALL + "max_batch = 8\n", slots=1)
for customer in "c1", "c2":
    estate.customer(customer, "tray", "tug")
    for name in "tray", "tug":
        robot = estate.robot(f"{customer}/{name}", hubs=[0]).drives()
        if customer == "c2":
            robot.do("robot.set_task('a secret errand')")
need(wait_for(lambda: sum(mixed) > 40, 60), "the customers' frames shared no calls")
failing = True
lines = wait_for(leak, 40)
finish(lines, f"c1's status said: {lines[-1].strip() if lines else 'nothing of c2'}")
