#!/usr/bin/python3
"""A hold is given and lifted at a relay that waits for its peer. The lift must say what it did."""
import time

from rig.orders import Desk, kill, serve
from script import CONTROL, finish
from staging import idle_site, start_all, watch

site = idle_site(2)
desk = Desk(site)
start_all(site)
serve(site)
robot = site.robot().drives()
if CONTROL:  # Then the hold is in the book, and not aside.
    hold = desk.give("hold", "--all")
kill(*site.relays)
site.start_relay(0)
time.sleep(3)
if not CONTROL:
    hold = desk.give("hold", "--all", "--timeout", 3, exit=5)
lift = desk.run("lift", hold, "--timeout", 3)
site.start_relay(1)
metres = watch(robot, 6)
refused = "the relays refused it" in lift.stderr
finish(refused and metres > 0,
       f"the lift says that it was refused: {refused}; the robot then drove {metres} m; "
       f"the history has the hold: {hold in desk.run('list', '--history').stdout}")
