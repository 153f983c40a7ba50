#!/usr/bin/python3
"""York has a reserve of one of two shared slots, which Leeds uses. York's three own servers turn
too slow, so it must get its reserve. In the control those servers die instead."""
import time

from regions import Region, end, metres_in, model
from rig import need, slow, steady, wait_for
from script import CONTROL, finish

region = Region("leeds", "york")
region.keys("site", "region/york.toml", "--reserved-slots", 1)
region.install("york")
region.keys("issue", "region", "zone", "--role", "pool")
own, shared = model(), model(0.25)
servers = [region["york"].server(own.url) for _ in range(3)]
for pod in "ab":
    region.server(pod, shared.url, key="zone")
for _ in range(3):
    region["leeds"].robot()
robot = region["york"].robot().drives()
need(wait_for(lambda: region.borrowed() == {"leeds": 2, "york": 0}, 30), "Leeds borrowed nothing")
if CONTROL:
    end(*servers)
own.policy = slow(0.7, steady(0.5))
time.sleep(10)
metres = metres_in(12, robot)
finish(metres < 0.3, f"York borrows {region.borrowed()['york']} of its 1 reserved slot, and its "
                     f"robot drove {metres:.1f} m in 12 s")
