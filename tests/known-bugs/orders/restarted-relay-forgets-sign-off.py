#!/usr/bin/python3
"""A robot signs off, and its only relay is restarted at once. A relay saves its list of robots once
a second, and not as it ends, so there are three tries. In the control the restart comes 3 m of
another robot's driving later."""
from rig.orders import Desk, kill, serve
from script import CONTROL, finish, start_site
from staging import stop

site = start_site()
desk = Desk(site)
kill(*site.relays)  # It must know the operator.
site.start_relay()
serve(site)
stays = site.robot().drives()
for _ in range(3):
    site.robot().drives(1).exit()
    if CONTROL:
        stays.drives(3)
    stop(site, 0)
    site.start_relay()
    stays.drives(1)
done = desk.run("hold", "--all", "--why", "spill", "--wait", "--timeout", 3)
blamed = done.stdout.count("last heard before the relays started")
finish(done.returncode == 4 and blamed > 0,
       f"the hold exited with {done.returncode}, and named {blamed} of 3 signed-off robots")
