#!/usr/bin/python3
"""An operator's key is lost, revoked, and issued anew. York has the new keyring, and leeds not yet.
The lost key gives a hold.

--control: no new key is issued under that name.
"""
import shutil
import time

from rig import need
from rig.office import Office
from rig.orders import stand
from script import CONTROL, finish, start_site

office = Office(start_site, leeds=1, york=1)
robot = office["york"].robot().drives()
office.issue("night")
shutil.move(office.hub.folder / "night.key", office.hub.folder / "lost.key")
office.keys("revoke", "region", "night")
if not CONTROL:
    office.issue("night")
office.install("york")
hold = office.give("hold", "--all", "--timeout", 1, key="lost", exit=5)
need(office.in_force() == {hold: ["leeds"]}, "york took the revoked key")
office.watch()
time.sleep(4)
finish(stand(robot), f"the revoked key's hold is in force at {office.in_force()[hold]}")
