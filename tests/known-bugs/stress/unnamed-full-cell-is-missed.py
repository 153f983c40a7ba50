#!/usr/bin/python3
"""Two of seven robots share a full cell. Status must say so, even if no robot names its cell."""
import json

from paths import Line, padded, start_path_site
from rig import Kserve, slow, steady, wait_for
from script import CONTROL, finish


def causes():
    return [finding["cause"] for finding in json.loads(site.status("--json").stdout)["findings"]]


site = start_path_site()
site.server(Kserve(slow(0.05, steady(0.5))).url, slots=16)
robots = [site.robot(setup=padded(16 if nth < 2 else 1)) for nth in range(7)]
for nth, robot in enumerate(robots):
    robot.drives()
    if CONTROL:
        robot.do("robot.set_radio('dock', 0.5)" if nth < 2 else "robot.set_radio('hall', 100)")
cell = Line(0.5, queue_s=1)
site.fate = lambda node, _, toward_relay, packet: (
    cell(packet) if node in ("robot-1", "robot-2") and toward_relay else [0])
finish(not wait_for(lambda: "radio_full" in causes(), 20), f"status finds {causes()}")
