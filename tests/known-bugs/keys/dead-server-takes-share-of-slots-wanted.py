#!/usr/bin/python3
"""A short pool of version 1 serves four robots with no pin. Three fixed servers of version 2 have
lost their model, and serve nobody. The robots' need must count under version 1. In the control
those servers are stopped too."""
import time

from regions import Region, model, series
from rig import need
from script import CONTROL, finish

region = Region("york", planned=8)
york, other = region["york"], model(0.25, "2")
region.keys("issue", "region", "zone", "--role", "pool")
region.server("pod", model(0.25).url, key="zone")
fixed = [york.server(other.url) for _ in range(3)]
for robot in [york.robot() for _ in range(4)]:
    robot.drives()
page = region.watch()
other.ready, other.policy = 503, lambda _: (503, "the model is not loaded")
if CONTROL:
    for server in fixed:
        server.terminate()
time.sleep(12)
wanted = series(page, "leash_fleet_elastic_slots_wanted")
live = sum(slots for labels, slots in wanted.items() if "nav/1" in labels)
need(sum(wanted.values()) > 2, f"the pool is not short: {wanted}")
finish(live < 0.75 * sum(wanted.values()), f"of {sum(wanted.values()):g} slots wanted, {live:.2f} "
                                           "count under the only version that serves")
