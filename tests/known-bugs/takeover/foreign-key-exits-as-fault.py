#!/usr/bin/python3
"""`leash look` is given another site's key. That is bad input, so it should exit with 2. It waits
out its timeout, names the key, and exits with 5, as for a fault of the fleet.

--control: the key is this site's.
"""
from rig.orders import serve
from script import CONTROL, finish, start_site

site = start_site()
issuer = site if CONTROL else start_site(relays=0)
issuer.issue("ana", "operator")
serve(site)
robot = site.robot().drives()
done = site.leash("look", robot.name, "--out", "now.jpg", "--key", issuer.folder / "ana.key",
                  "--relay", site.dialled[0])
finish(done.returncode == 5, f"exit {done.returncode}: {done.stderr.strip()}")
