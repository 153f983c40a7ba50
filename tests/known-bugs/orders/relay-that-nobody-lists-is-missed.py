#!/usr/bin/python3
"""Two relays are restored from the time before a third joined, while that third has the hold.
Only in the control does the new server list the third."""
import json
import time

from rig import now
from rig.orders import Desk, kill, serve
from script import CONTROL, finish, start_site

site = start_site(relays=3)
kill(*site.relays)
for file in site.folder.glob("*.orders"):
    file.unlink()
desk = Desk(site)
three, two = json.dumps(site.dialled), json.dumps(site.dialled[:2])


def restart(i, old, new):
    kill(site.relays[i])
    config = site.folder / f"relay-{i}.toml"
    config.write_text(config.read_text().replace(old, new))
    site.start_relay(i)
    time.sleep(1.5)


def back_up():
    return {file: file.read_bytes() for file in site.folder.glob("relay-[01].*")
            if file.suffix in (".toml", ".orders")}


for i in 0, 1:
    restart(i, three, two)
desk("lift", desk.give("limit", 0.3, "--all"))  # The site has its operator and its second relay.
backup = back_up()
for i in 2, 0, 1:
    restart(i, two, three)
hold = desk("hold", "--all", "--why", "works")
time.sleep(3)
kill(*site.relays)
for file, content in backup.items():
    file.write_bytes(content)
for i in 0, 1:
    site.start_relay(i)
if not CONTROL:
    site.dialled = site.dialled[:2]
serve(site)
robot, start = site.robot(), now()
time.sleep(8)
metres, listed = robot.metres(start), desk.run("list", "--timeout", 3)
finish(metres > 0, f"the robot drove {metres:.1f} m under a hold saved by {hold['saved_by']}; "
                   f"list exits with {listed.returncode}: {listed.stdout.strip()}")
