#!/usr/bin/python3
"""The shared operator `night` is revoked at Leeds alone, and goes on working at Hull. Hull is later
removed, and returns. Nothing was revoked meanwhile, so `night` must still hold Hull's robots.

--control: Hull never left.
"""
from rig.office import Office
from script import CONTROL, finish, start_site

office = Office(start_site, hull=1, leeds=1)
inside, outside = office.hub.folder / "region/hull.toml", office.hub.folder / "hull.toml"
office.issue("night")
print(office.keys("revoke", "region/leeds.toml", "night"))
if not CONTROL:
    inside.rename(outside)
office.issue("desk", "watcher")
if not CONTROL:
    outside.rename(inside)
print(office.keys("site", inside), office.issue("desk", "watcher"))
office.install("hull"), office.install("leeds")
done = office.run("hold", "--site", "hull", "--all", "--why", "spill", "--timeout", 3, key="night")
finish(done.returncode != 0, f"its hold at Hull exits with {done.returncode}. {done.stderr}")
