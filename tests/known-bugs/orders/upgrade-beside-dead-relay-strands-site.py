#!/usr/bin/python3
"""Two relays of three are upgraded one at a time. B9_BUILD is the build folder of b9fe3438."""
import time

from rig.orders import Desk, kill, serve
from script import CONTROL, finish
from staging import build_in, idle_site, start_old, stop, watch

site = idle_site(3)
desk = Desk(site)
for i in range(3):
    site.start_relay(i) if CONTROL else start_old(site, i, build_in("B9_BUILD"))
serve(site)
robot = site.robot().drives()
desk.give("limit", 0.9, "--all", "--wait")
kill(site.relays[2])
time.sleep(4)
for i in range(2):
    robot.drives()
    stop(site, i)
    site.start_relay(i)
    time.sleep(6)
metres = watch(robot, 8)
finish(metres == 0, f"the robot drove {metres} m in 8 s, from 6 s after the last restart")
