#!/usr/bin/python3
"""A site's only relay works if its keyring names it by an address that only outsiders can reach."""
import re
import time

from rig import free_port, now, wait_for
from rig.orders import Desk, kill, serve
from script import CONTROL, finish, start_site

site = start_site()
kill(*site.relays)
config = site.folder / "relay-0.toml"
config.write_text(re.sub(r"(?m)^relays = .*\n", "", config.read_text()))  # As in sites.md.
# From inside, a router's forwarded port is silent unless the router turns packets round.
outer = site.addresses[0] if CONTROL else f"127.0.0.1:{free_port()}"
site.keys("site", "--name", "leeds", "--relay", outer, "--planned-slots", 1)
desk = Desk(site)
site.start_relay()
serve(site)
robot = site.robot()
time.sleep(3)
given = desk.run("limit", 0.4, "--all", "--why", "wet floor", "--wait", "--timeout", 4)
status = site.status()
kill(*site.relays)
site.start_relay()
time.sleep(1)
start = now()
drives = wait_for(lambda: robot.metres(start) > 0.3, 8)
finish(given.returncode or not drives,
       f"an order exits with {given.returncode}, and status with {status.returncode}; "
       f"the robot drives after the relay's restart: {drives}")
