#!/usr/bin/python3
"""A base that takes Twist is paused for 2 s, and the robot is stopped meanwhile. It must get no
old command afterwards.

--control   no pause
"""
import signal

from rig import STOP, Site, instruct, now, sleep, stop_node
from script import CONTROL, finish, need

site = Site(stamped=False)
scanner, _ = stop_node(), instruct()
need(site.drives(speed=0.5), "the robot never drove")
if not CONTROL:
    site.base.signal(signal.SIGSTOP)
sleep(0.3)
scanner.repeat(STOP, 10, True)
sleep(1.7)
start = now()
site.base.signal(signal.SIGCONT)
sleep(1)
stale = [v for _, v, *_ in site.commands(start) if v]
finish(
    stale,
    (
        f"{len(stale)} moving commands, up to {max(stale, default=0)} m/s, reached the base 1.7 s"
        " after the stop"
    ),
)
