#!/usr/bin/env python3
"""The vendor mistypes a customer's site. `hold --wait` exits with 0, and the robot drives on.
The control mistypes a robot's name instead, which exits with 4."""
from rig import Kserve, slow, steady
from rig.estate import Estate
from script import CONTROL, finish, start_site

site = start_site(relays=0)
estate = Estate(site)
estate.serve(Kserve(slow(0.03, steady(0.5))).url)
estate.customer("c1001", "tray")
estate.keys("issue", "vendor", "--role", "operator")
robot = estate.robot("c1001/tray").drives()
choice = ["--robots", "c1001/trey"] if CONTROL else ["--site", "C1001"]
done = site.leash("order", "hold", *choice, "--why", "spill", "--wait", "--key", "vendor.key",
                  "--relay", ",".join(estate.addresses))
robot.drives()
finish(done.returncode == 0, f"exit {done.returncode}: {' '.join(done.stderr.split())}")
