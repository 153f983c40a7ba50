#!/usr/bin/env python3
"""The steering relay is paused for 0.8 s, so robots move to the other. 3 s later that one is cut
off from the only server of two pinned robots' version, which the first still hears. Control: no
pause; the steering relay is cut off from that server."""
import signal
import time

from rig import CONTROL, Site, finish, need, now, wait_for

site = Site(relays=2, servers=2, slots=4, proxy=True, versions=("nav-1", "nav-2"))
robots = [
    site.robot(
        i,
        limits=dict(expire_after_ms=1500),
        bytes=800,
        keys='model_version = "nav-2"' if i < 2 else "",
    )
    for i in range(6)
]
for r in robots:
    r.tell("task v=1")
time.sleep(7)
first = site.relays[int(robots[0].relay()[-1])]
if not CONTROL:
    first.signal(signal.SIGSTOP), time.sleep(0.8), first.signal(signal.SIGCONT)
time.sleep(3)
at = robots[0].relay()
need(
    robots[0].speed(now() - 1e6, now()) > 0.8 and (at != first.name) != CONTROL,
    "the fleet is not as planned",
)
site.rules([at, "gpu-1", dict(loss=1)], ["gpu-1", at, dict(loss=1)])
a = now()
moved = wait_for(lambda: all(r.relay() != at for r in robots[:2]), 36)
took = (now() - a) / 1e6
finish(
    took > 6,
    (
        f"the pinned robots {'left' if moved else 'had not left'} the relay that has no server for"
        f" them after {took:.1f} s"
    ),
)
