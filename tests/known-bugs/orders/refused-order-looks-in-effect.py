#!/usr/bin/python3
"""An order that exits with 5 and prints an id is in effect where it has reached."""
import json

from rig import need
from rig.orders import Desk
from script import CONTROL, finish, start_site

site = start_site()
desk = Desk(site)
desk.ids()
if CONTROL:
    (site.folder / "relay-0.orders").mkdir()
for _ in range(400):
    done = desk.run("limit", 0.4, "--all", "--why", "x" * 500, "--json", "--timeout", 3)
    if done.returncode:
        break
need(done.returncode, "every order was taken")
order = json.loads(done.stdout or "{}").get("id")
listed = order in desk.ids()
finish(done.returncode == 5 and order and not listed,
       f"exit status {done.returncode} with the id {order}; in force at the only relay: {listed}")
