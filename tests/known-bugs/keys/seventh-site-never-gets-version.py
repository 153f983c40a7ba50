#!/usr/bin/python3
"""Seven sites each hear six shared servers of version 1, and all share one of version 2. A robot
that is pinned to version 2 must drive at any of them. The control has six sites."""
import json
import time

from regions import Region, metres_in, model
from rig import need, wait_for
from script import CONTROL, finish

region = Region(*"abcdefg"[:6 if CONTROL else 7])
url = model().url
region.keys("issue", "region", "canary", "--role", "server")
for pool, sites in ("north", list(region.sites)[:4]), ("south", list(region.sites)[4:]):
    region.keys("issue", "region", pool, "--role", "pool", *(f"--site={name}" for name in sites))
    for i in range(6):
        region.server(f"{pool}-{i}", url, key=pool)


def heard(site):
    return [one["name"] for one in json.loads(site.status("--json", "--all").stdout)["all_servers"]]


need(wait_for(lambda: all(len(heard(site)) >= 6 for site in region.sites.values()), 30), "no pool")
region.server("canary", model(version="2").url)
time.sleep(5)
name = min(region.sites, key=lambda name: "canary" in heard(region[name]))
robot = region[name].robot(top='model_version = "nav/2"')
time.sleep(10)
metres = metres_in(10, robot)
finish(metres == 0, f"beside an idle server of its version, the robot at site {name} drove "
                    f"{metres:.1f} m in 10 s")
