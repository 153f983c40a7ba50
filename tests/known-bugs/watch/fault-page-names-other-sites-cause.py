#!/usr/bin/python3
"""At Leeds a robot's camera dies. At York the only server dies."""
import re

from rig import need
from script import CONTROL, finish
from watching import Alerts, Region, comes_to, green

region = Region("leeds", "york")
leeds, york = region.sites.values()
for site in leeds, york:
    site.server(region.model.url, slots=2)
    site.robot().drives()
page = region.watch()
green(region.hub, page)
leeds.robots[0].do("camera = lambda captured: None")
if not CONTROL:
    york.servers[0].kill()
comes_to(region.hub, lambda said: said["causes"].get("robots_halted") == "fault"
         and (CONTROL or "stalled" in said["causes"]), page)
alerts = Alerts(region.hub, page, *leeds.addresses, *york.addresses)
alerts.lasts(3)
pages = dict(
    re.findall(r'site="(\w+)"[^}]*\}\s*Annotations:\{summary="([^"\\]*)',
               alerts.test(alert_rule_test={
                   "alertname": "LeashFleetFault",
                   "exp_alerts": []
               })))
need("leeds" in pages, "Leeds raised no alert")
finish("servers_unheard" in pages["leeds"] and "york" not in pages["leeds"],
       f"all of Leeds's servers are well, and its alert says: {pages['leeds']}")
