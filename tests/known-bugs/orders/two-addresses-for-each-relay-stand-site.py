#!/usr/bin/python3
"""Two relays both run. The server's one DNS name for them has a second address for each, on a
network that the server does not reach. Robots should drive.

--control: the name has one address for each relay.
"""
from rig import need, wait_for
from rig.orders import Desk, serve
from script import CONTROL, finish
from staging import named_site, start_all

site = named_site(2)
networks = [1] if CONTROL else [1, 2]
site.write("hosts", "".join(f"127.0.{net}.{i} relays.test\n" for net in networks for i in (1, 2)))
Desk(site)
start_all(site)
site.dialled = [f"relays.test:{site.port}"]
serve(site)
site.dialled = site.addresses
robot = site.robot()
drove = wait_for(lambda: robot.metres(0) > 0.1, 10)
waits = "may have missed an order" in site.status().stdout
need(drove or waits, "the robot stands, but no relay waits")
finish(not drove, f"the robot drove {robot.metres(0):.1f} m")
