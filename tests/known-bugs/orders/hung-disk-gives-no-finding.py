#!/usr/bin/python3
"""A relay whose disk hangs shows the finding orders_unsaved."""
from common import new_site, restart_with_faults
from rig import wait_for
from rig.orders import Desk, serve
from script import CONTROL, finish

site = new_site(relays=2)
restart_with_faults(site, 0)
serve(site)
site.robot().drives(1)
(site.folder / ("relay-0.orders" if CONTROL else "hang")).mkdir()
Desk(site).give("limit", 0.9, "--all", "--timeout", 3, exit=5)
shown = wait_for(lambda: '"orders_unsaved"' in site.status("--json").stdout, 25)
finish(not shown,
       f"orders_unsaved is shown: {shown}; status says: {site.status().stdout.splitlines()[0]}")
