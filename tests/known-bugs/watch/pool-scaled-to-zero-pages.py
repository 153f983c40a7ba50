#!/usr/bin/python3
"""The robots park, the watcher wants no slots, and an autoscaler drains the pool as sites.md
says."""
import json
import time

from rig import metrics, need, wait_for
from script import CONTROL, finish, start_site
from watching import Alerts, green, model, replica, status

site = start_site()
site.issue("zone", "pool")
pod = replica(site, "zone", "pod-0", model().url, f"relays = {json.dumps(site.dialled)}")
robot, page = site.robot().drives(), site.watch()
green(site, page)
robot.do("robot.set_task('')")


def wanted(): return sum(value for name, value in metrics(page).items()
                         if "elastic_slots_wanted" in name)


if wait_for(lambda: time.sleep(0.5) or wanted() == 0, 30) and not CONTROL:
    pod.terminate()
    need(pod.wait(10) == 0, "the replica did not drain")
time.sleep(12)
alerts = Alerts(site, page, *site.addresses)
alerts.lasts(10)
said, critical = status(site, page), alerts.names("critical")
finish(bool(critical),
       f"{wanted():g} slots are wanted; exit {said['exit']}, {said['words']} Critical: {critical}")
