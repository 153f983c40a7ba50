#!/usr/bin/python3
"""York's line to the shared pool is cut. Then its relay restarts, and its own server carries on."""
import time

from script import CONTROL, finish
from watching import Region, comes_to, green, replica, status

region = Region("leeds")
hub, leeds, url = region.hub, region.sites["leeds"], region.model.url
york = region.add("york", planned=4, proxied=True)
line, york.dialled = york.proxies[0], york.addresses  # Only the shared servers use the line.
region.keys("issue", "region", "zone", "--role", "pool")
for i in range(3):
    replica(hub, "zone", f"pod-{i}", url)
york.server(url)
for robot in leeds.robot(), york.robot(), york.robot():
    robot.drives()


def of_york(said): return next(site for site in said["sites"] if site["name"] == "york")


comes_to(hub, lambda said: of_york(said)["line"] == "well", *region.named())
green(hub, *region.named())
line.passes = lambda toward_relay, datagram: False
comes_to(hub, lambda said: "line_cut" in said["causes"], *region.named())
if not CONTROL:
    york.relays[0].terminate()
    york.relays[0].wait()
    york.start_relay()
york.robots[0].drives()
time.sleep(15)
said = status(hub, *region.named())
site = of_york(said)
finish(
    not {"line_cut", "pools_silent"} & set(said["causes"]) and site["verdict"]["level"] != "fault",
    f"york's line is cut; exit {said['exit']}, line {site['line']!r}, york's verdict "
    f"{site['verdict']}"
)
