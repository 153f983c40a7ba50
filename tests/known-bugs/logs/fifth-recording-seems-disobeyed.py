#!/usr/bin/python3
"""A robot reports on four orders to record, and records for a fifth too. Status must not warn that
the robot does not obey that one.

--control: there are four orders."""
import json

from rig import need, wait_for
from rig.orders import Desk, serve
from script import CONTROL, finish, start_site


def standings():
    return [order["standing"] for order in json.loads(site.status("--json").stdout)["orders"]]


site = start_site()
desk = Desk(site)
serve(site)
robot = site.robot(log="keep_days = 1").drives()
for _ in range(4 if CONTROL else 5):
    desk.give("record", 50, "--all")
need(wait_for(lambda: standings().count("obeyed") >= 4, 30), "the robot does not record")
finish(not wait_for(lambda: set(standings()) == {"obeyed"}, 15), f"the orders are {standings()}")
