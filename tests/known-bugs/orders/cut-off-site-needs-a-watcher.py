#!/usr/bin/python3
"""York misses a region's hold, and its line returns. Only in the control has a watcher a key."""
import time

from rig.office import Office
from script import CONTROL, finish, start_site
from staging import watch

office = Office(start_site, leeds=1, york=1)
robot = office["york"].robot().drives()
office.give_but_not_to("york", "hold", "--all")
if CONTROL:
    office.watch()
time.sleep(4)
metres = watch(robot, 2)
finish(metres > 0, f"york's robot drove {metres} m after its line returned")
