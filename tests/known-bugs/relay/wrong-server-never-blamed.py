#!/usr/bin/python3
"""Robot 1 is pinned to nav-1, and drives. A quicker server of nav-2 plans over the speed limit.
Then an unpinned robot starts. It must drive, on nav-1. Three such sites.

--control: the wrong server is the slower one.
"""
import time

from rig import CONTROL, Model, Site, finish, need, now


def too_fast(robot):
    time.sleep(0.3 if CONTROL else 0.1)
    return 200, 3.0


fleets = []
for _ in range(3):
    site = Site()
    relay = site.relay("relay-a")
    good, wrong = Model(0.2, "nav-1"), Model(version="nav-2", answer=too_fast)
    site.server(good, [relay.address], slots=8)
    site.server(wrong, [relay.address], slots=8)
    site.robot([relay.address], top='model_version = "nav-1"')
    fleets.append((site, relay, good, wrong))
time.sleep(6)
for site, relay, _, _ in fleets:
    need(site.robots[0].answers(now() - 1), "robot 1 does not drive")
    site.robot([relay.address])
time.sleep(45)
print(relay.status())
finish(
    all(site.robots[1].metres() > 30 for site, _, _, _ in fleets),
    "robot 2 in 45 s: "
    + "; ".join(
        f"{site.robots[1].metres():.1f} m, {wrong.count(0, robot=2)} calls of the wrong server and"
        f" {good.count(0, robot=2)} of the good"
        for site, _, good, wrong in fleets
    ),
)
