#!/usr/bin/python3
"""One DNS name stands for both relays. One returns with an empty disk while the other is down."""
import time

from rig.orders import Desk, kill, serve
from script import CONTROL, finish
from staging import configure, named_site, start_all, watch

site = named_site(2)
site.write("hosts", "127.0.1.1 relays.test\n127.0.1.2 relays.test\n")
for i in range(2):
    configure(site, i, relays=[f"relays.test:{site.port}", *site.addresses])
desk = Desk(site)
start_all(site)
server = serve(site)
robot = site.robot().drives()
robot.exit()
kill(server)
desk.give("hold", "--all")
time.sleep(3)
kill(*site.relays)
(site.folder / "relay-0.orders").unlink()
if not CONTROL:  # As a headless service does, the name lists only the relays that run.
    site.write("hosts", "127.0.1.1 relays.test\n")
site.start_relay(0)
serve(site)
robot.start()
metres = watch(robot, 8)
listed = desk.run("list", "--timeout", 3)
finish(metres > 0, f"the robot drove {metres} m under a confirmed hold; "
                   f"list exits with {listed.returncode}: {listed.stdout.strip()}")
