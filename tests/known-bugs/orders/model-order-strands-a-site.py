#!/usr/bin/python3
"""A model order for a region needs --force if some site has no server of that version."""
import time

from common import Region, said, watch
from rig import need, wait_for
from rig.orders import serve
from script import CONTROL, finish

region = Region("leeds", "york")
leeds, york = region.sites.values()
for site in [leeds, york] if CONTROL else [leeds]:
    serve(site, "2")
    need(wait_for(lambda: "nav/2" in site.status().stdout, 20), "no second server")
robot = york.robot().drives(1)
done = region.order("model", "nav/2", "--all", "--why", "rollout", "--wait")
time.sleep(2)
metres = watch(robot, 4)
finish(
    done.returncode == 0 and metres == 0,
    f"york's robot drove {metres:.2f} m in 4 s after exit status {done.returncode}: {said(done)}")
