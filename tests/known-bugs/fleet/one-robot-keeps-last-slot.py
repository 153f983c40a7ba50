#!/usr/bin/env python3
"""Two relays, 12 robots, and one slot of a 50 ms model, which is ample. The steering relay is
partitioned: it still hears the server and bot-0, but not the standby or the other 11 robots.
Control: it loses bot-0 too."""
import time

from rig import CONTROL, Site, calls, finish, need, now

site = Site(relays=2, servers=1, slots=1, seconds=0.05, proxy=True)
robots = [site.robot(i, limits=dict(expire_after_ms=1500), bytes=800) for i in range(12)]
for r in robots:
    r.tell("task v=1")


def pace(seconds):
    a = now()
    time.sleep(seconds)
    b = now()
    return sum(r.speed(a, b) for r in robots[1:]) / 11, sum(
        c["t"] - c["began"] for c in calls() if c["t"] > a
    ) / (b - a)


time.sleep(9)
before, _ = pace(3)
need(
    before > 0.9 and len({r.relay() for r in robots}) == 1,
    f"the fleet did not settle ({before:.2f} m/s)",
)
old, lost = robots[0].relay(), "relay.*|bot.*" if CONTROL else "relay.*|bot-[1-9].*"
site.rules([old, lost, dict(loss=1)], [lost, old, dict(loss=1)])
time.sleep(8)
after, busy = pace(20)
need(all(r.relay() != old for r in robots[1:]), "not all failed over")
print(*site.status(int(robots[1].relay()[-1])).splitlines()[1:2])
finish(
    after < 0.5,
    (
        f"11 robots: {before:.2f} m/s each before, {after:.2f} from 8 to 28 s after; the slot was"
        f" {busy:.0%} busy; bot-0 is at {robots[0].relay()}"
    ),
)
