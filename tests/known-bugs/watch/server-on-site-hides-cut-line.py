#!/usr/bin/python3
"""York's line is cut. One of the shared servers stands at York, on its side of the line."""
import time

from rig import wait_for
from script import CONTROL, finish
from watching import Region, comes_to, replica, status

region = Region("leeds")
hub, url = region.hub, region.model.url
york = region.add("york", proxied=True)
line = york.proxies[0]
region.keys("issue", "region", "zone", "--role", "pool")
region.keys("issue", "region", "shed", "--role", "pool")
if CONTROL:
    york.server(url)
else:
    replica(hub, "shed", "shed-1", url, 'site = "york"')
for robot in york.robot(), region.sites["leeds"].robot():
    york.robots[0].drives()
time.sleep(2)
line.late = set()  # Those that call from now on are beyond the line.
for i in range(4):
    replica(hub, "zone", f"pod-{i}", url)


def of_york(said): return next(site for site in said["sites"] if site["name"] == "york")


page = region.watch()
comes_to(hub,
         lambda said: said["level"] == "well" and len(of_york(said)["status"]["all_servers"]) == 5,
         page)
line.deaf = True
wait_for(lambda: status(hub, page)["exit"] != 0, 15)
time.sleep(10)
said = status(hub, page)
alive = next(pool["servers"] for pool in said["pools"] if pool["name"] == "zone")
finish(of_york(said)["line"] == "well",
       f"line {of_york(said)['line']!r}, {alive} of 4 replicas are up: {said['words']}")
