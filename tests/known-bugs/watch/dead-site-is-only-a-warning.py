#!/usr/bin/python3
"""A region of two sites is given by addresses alone, and all of one site's relays are dead."""
import time

from script import CONTROL, finish
from watching import Region, green, status

region = Region("leeds", "york", relays=2)
for site in region.sites.values():
    site.server(region.model.url, slots=2)
    site.robot().drives()
given = region.named() if CONTROL else [site.addresses[0] for site in region.sites.values()]
green(region.hub, *given)
for relay in region.sites["york"].relays:
    relay.kill()
time.sleep(4)
said = status(region.hub, *given)
finish(said["exit"] in (0, 4),
       f"york has no relay; status exits with {said['exit']}: {said['words']}")
