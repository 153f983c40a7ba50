#!/usr/bin/python3
"""Two replicas of four die. Then the other two are replaced one by one, as in a rollout."""
import json
import time

from script import CONTROL, finish, start_site
from watching import comes_to, model, replica, status

site, nav = start_site(), model()
site.issue("zone", "pool")
def start(name): return replica(site, "zone", name, nav.url, f"relays = {json.dumps(site.dialled)}")
def servers(said): return sum(pool["servers"] for pool in said["pools"])


pods = [start(f"pod-{i}") for i in range(4)]
site.robot().drives()
page = site.watch()
comes_to(site, lambda said: said["level"] == "well" and servers(said) == 4, page)
time.sleep(2)
for pod in pods[:2]:
    pod.kill()
comes_to(site, lambda said: said["causes"].get("capacity_lost") == "fault" and servers(said) == 2,
         page)
for i, pod in enumerate([] if CONTROL else pods[2:]):
    pod.terminate()
    pod.wait()
    start(f"new-{i}")
    time.sleep(3)
time.sleep(6)
said = status(site, page)
finish("capacity_lost" not in said["causes"],
       f"the pool has {servers(said)} of its 4 replicas; exit {said['exit']}: {said['words']}")
