#!/usr/bin/python3
"""A region's watcher is given Leeds's address for York."""
import time

from script import CONTROL, finish
from watching import Region, green, page_json

region = Region("leeds", "york")
for site in region.sites.values():
    site.server(region.model.url, slots=2)
    site.robot().drives()
    green(site)
page = region.watch(region.named()[0],
                    f"york={region.sites['york' if CONTROL else 'leeds'].addresses[0]}")
time.sleep(3)
listed = next(site for site in page_json(page)["sites"] if site["name"] == "york")["verdict"]
own = page_json(page, "/sites/york/status.json")["verdict"]
finish(
    listed["cause"] == "wrong_site" != own["cause"],
    f"the region says {listed['level']} ({listed['cause']}); york's page says {own['level']}: "
    f"{own['words']}"
)
