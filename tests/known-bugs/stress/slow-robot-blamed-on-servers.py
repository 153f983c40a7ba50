#!/usr/bin/python3
"""One robot's slow link does not make status call sound servers too slow."""
import time

from paths import findings, start_path_site
from rig import Kserve, slow, steady
from script import CONTROL, finish

site = start_path_site()
model = Kserve(slow(0.1, steady(0.5)))
for _ in range(2):
    site.server(model.url, slots=4)
robot = site.robot().drives(1)
if not CONTROL:
    site.fate = lambda node, *_: [0.25 if node == robot.name else 0]
time.sleep(14)
during = findings(site).get("servers_slow")
robot.do("robot.set_task('')")
site.fate = lambda *_: [0]
time.sleep(10)
after = findings(site).get("servers_slow")
words = [
    f"{one['level']}, {one['words']}" if one else "no such finding." for one in (during, after)
]
finish(during or after, f"with a 100 ms model: {words[0]} 10 s after parking: {words[1]}")
