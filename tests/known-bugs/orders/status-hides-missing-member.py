#!/usr/bin/python3
"""A relay with a new name takes the old one's address. Status must not hide what that costs."""
import time

from rig.orders import Desk, serve
from script import CONTROL, finish
from staging import configure, idle_site, start_all, stop, watch

site = idle_site(2)
Desk(site)
start_all(site)
serve(site)
robot = site.robot().drives()
time.sleep(2)
stop(site, 1)
if not CONTROL:
    configure(site, 1, name="relay-new")
site.start_relay(1)
time.sleep(8)
status = site.status()
stop(site, 1)  # Its machine reboots.
time.sleep(4)
site.start_relay(1)
time.sleep(5)
metres = watch(robot, 6)
finish(status.returncode == 0 and metres == 0,
       f"status said {status.stdout.splitlines()[0]!r}; "
       f"after one relay's reboot, the robot drove {metres} m in 6 s")
