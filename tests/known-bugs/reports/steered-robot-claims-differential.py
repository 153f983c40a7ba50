#!/usr/bin/python3
"""A steered robot cannot turn on the spot. Its factsheet must not say that it can."""
import json

from floor import Manager, navigator
from rig import need, wait_for
from script import CONTROL, finish, start_site

site, sheets = start_site(), []
site.server(navigator().url)
manager = Manager(site)
manager.client.message_callback_add(
    manager.prefix + "factsheet", lambda _, __, message: sheets.append(json.loads(message.payload)))
manager.client.subscribe(manager.prefix + "factsheet")
radius = 0 if CONTROL else 1.5
robot = site.robot(task="", limits=f"min_turn_radius_m = {radius}", rest=manager.table())
need(wait_for(lambda: sheets, 20), robot.said())
kind = sheets[0]["typeSpecification"]["agvKinematic"]
finish(radius > 0 and kind == "DIFF",
       f"with a turning radius of {radius} m, agvKinematic is {kind}")
