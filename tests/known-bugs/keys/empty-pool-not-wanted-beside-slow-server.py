#!/usr/bin/python3
"""A site has one fixed server, and an elastic pool that has scaled to nothing. The fixed server
turns too slow, and the robots stand. `leash_fleet_elastic_slots_wanted` must ask for a replica. In
the control the server dies instead."""
import time

from regions import end, metres_in, model, series
from rig import need, slow, steady, wait_for
from script import CONTROL, finish, start_site

site, own = start_site(), model()
server = site.server(own.url, slots=4)
robots = [site.robot() for _ in range(2)]
for robot in robots:
    robot.drives()
page = site.watch()
if CONTROL:
    end(server)
own.policy = slow(0.7, steady(0.5))
time.sleep(8)
wanted = wait_for(lambda: sum(series(page, "leash_fleet_elastic_slots_wanted").values()), 15)
need(metres_in(1, *robots) == 0, "a robot still drives")
finish(
    wanted == 0, f"all robots stand; leash_fleet_elastic_slots_wanted is {wanted:g}, and "
    f"leash_fleet_servers_wanted is {series(page, 'leash_fleet_servers_wanted').get('', 'absent')}")
