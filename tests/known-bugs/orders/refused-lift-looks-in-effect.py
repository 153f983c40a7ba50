#!/usr/bin/python3
"""A lift that exits with 5 and prints an id spreads as relays return."""
import json
import time

from common import new_site
from rig.orders import Desk, kill
from script import CONTROL, finish

site = new_site(relays=2)
desk = Desk(site)
order = desk.give("hold", "--all")
kill(site.relays[1])
if not CONTROL:
    kill(site.relays[0])
    site.start_relay(0)
done = desk.run("lift", order, "--json", "--timeout", 2)
site.start_relay(1)
time.sleep(4)
printed, stands = json.loads(done.stdout or "{}").get("id"), order in desk.ids()
finish(
    done.returncode == 5 and printed and stands,
    f"exit status {done.returncode} with the id {printed}; still in force once all relays are "
    f"back: {stands}"
)
