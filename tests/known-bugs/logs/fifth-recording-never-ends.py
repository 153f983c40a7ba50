#!/usr/bin/python3
"""A robot reports on four orders to record, and records for a fifth too. Once it has spent every
budget, status must say that each has ended.

--control: there are four orders."""
import json

from rig import need, wait_for
from rig.orders import Desk, serve
from script import CONTROL, finish, start_site

LARGE = "jpeg = jpeg[:2] + (b'\\xff\\xfe\\xc3\\x52' + 50000 * b'x') * 2 + jpeg[2:]"


def standings():
    return [order["standing"] for order in json.loads(site.status("--json").stdout)["orders"]]


site = start_site()
desk = Desk(site)
serve(site)
site.robot(setup=LARGE, log="keep_days = 1").drives()
for _ in range(4 if CONTROL else 5):
    desk.give("record", 1, "--all")
need(wait_for(lambda: standings().count("ended") >= 4, 30), "the robot does not record")
finish(not wait_for(lambda: set(standings()) == {"ended"}, 15), f"the orders are {standings()}")
