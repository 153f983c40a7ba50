#!/usr/bin/python3
"""Hull is removed. The shared operator `night` is revoked, and made Leeds's own, as `leash keys
issue` advises. Hull returns. It must refuse the revoked key.

--control: the new key is a shared one with `--site leeds`.
"""
import shutil
from time import sleep

from rig import now
from rig.office import Office
from script import CONTROL, finish, start_site

office = Office(start_site, hull=1, leeds=1)
folder = office.hub.folder
office.issue("night")
shutil.copy(folder / "night.key", folder / "lost.key")
(folder / "region/hull.toml").rename(folder / "hull.toml")
office.issue("desk", "watcher", "night")
office.keys("revoke", "region", "night")
(folder / "night.key").unlink()
if CONTROL:
    office.issue("night", "--site", "leeds")
else:
    office.keys("issue", "region/leeds.toml", "night")
(folder / "hull.toml").rename(folder / "region/hull.toml")
print(office.keys("site", "region/hull.toml"), office.issue("desk", "watcher"))
for name in office.sites:
    office.install(name)
for joining in office.in_force():
    office("lift", joining)
robot = office["hull"].robot().drives()
hold = office.give("hold", "--all", "--wait")
done = office.run("lift", hold, "--timeout", 3, key="lost")
print(done.stdout, done.stderr)
sleep(4)
metres = robot.metres(now() - 3)
finish(metres > 0, f"after a lift by the revoked key, Hull's robot drove {metres:.1f} m in 3 s")
