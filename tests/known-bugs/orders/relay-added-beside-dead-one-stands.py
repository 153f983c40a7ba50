#!/usr/bin/python3
"""A site of three starts with its pool off, and one relay dies. A fourth is added: the two others
restart in turn with the new list, and the fourth starts. Three of four run, and all have caught up.
When a server starts, robots must drive.

--control: the server runs from the start.
"""
from time import sleep

from rig.orders import Desk, kill, serve
from script import CONTROL, finish
from staging import configure, idle_site, stop, watch

site = idle_site(4)
desk = Desk(site)
site.dialled = site.addresses[:3]
for i in range(3):
    configure(site, i, relays=site.dialled)
    site.start_relay(i)
sleep(3)
desk("lift", desk.give("limit", 0.3, "--all"))
if CONTROL:
    serve(site)
    sleep(3)
kill(site.relays[2])
site.dialled = site.addresses
for i in 0, 1:
    stop(site, i)
    configure(site, i, relays=site.addresses)
    site.start_relay(i)
    sleep(3)
site.start_relay(3)
sleep(3)
before = desk.run("list", "--timeout", 3).returncode
serve(site)
robot = site.robot()
sleep(8)
metres = watch(robot, 4)
after = desk.run("list", "--timeout", 3).returncode
finish(metres == 0, f"the robot drove {metres} m in 4 s; list exited with {before} before the "
                    f"server started, and with {after} after")
