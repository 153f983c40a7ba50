#!/usr/bin/python3
"""Hull and York leave, become a region of their own, and revoke the old region's operator there.
They return. Leeds never revoked that operator, and must still take its hold.

--control: they revoke nothing.
"""
from rig.office import Office
from script import CONTROL, finish, start_site

office = Office(start_site, hull=1, leeds=1, york=1)
folder = office.hub.folder
(folder / "away").mkdir()
for name in "hull", "york":
    (folder / f"region/{name}.toml").rename(folder / f"away/{name}.toml")
office.issue("desk", "watcher")
if not CONTROL:
    office.keys("revoke", "away", "desk")
office.keys("issue", "away", "own", "--role", "operator")
for name in "hull", "york":
    (folder / f"away/{name}.toml").rename(folder / f"region/{name}.toml")
office.keys("site", "region/york.toml")
office.install("leeds")
done = office.run("hold", "--site", "leeds", "--all", "--why", "spill", "--timeout", 2)
finish(done.returncode != 0,
       f"exit {done.returncode}: {' '.join((done.stdout + done.stderr).split())}")
