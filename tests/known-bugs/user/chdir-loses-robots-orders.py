#!/usr/bin/python3
"""A robot whose program has changed its directory must still save orders. The control stays where
it is."""
import time

from rig import Kserve, need, now, slow, steady
from script import CONTROL, finish, start_site

site, model = start_site(), Kserve(slow(0.05, steady(0.5)))
server = site.server(model.url)
robot = site.robot().drives()
(site.folder / "episode-1").mkdir()
if not CONTROL:
    robot.do("os.chdir('episode-1')")
site.issue("operator", "operator")
given = site.leash("order", "hold", "--all", "--why", "spill", "--wait", "--key", "operator.key",
                   "--relay", site.addresses[0])
need(given.returncode == 0, given.stderr)
time.sleep(1)
robot.exit()
saved = (robot.log / "orders").exists()

# The one computer that ran the relay and the server returns from last night's backup.
for process in site.relays[0], server:
    process.kill()
    process.wait()
for file in site.folder.glob("*.orders"):
    file.unlink()
site.start_relay()
site.server(model.url)
start = now()
robot.start()
time.sleep(8)
finish(
    not saved or robot.metres(start) > 0,
    f"orders saved: {saved}; after the restart it drove {robot.metres(start):.1f} m, under "
    f"{robot.do('robot.restraints()')}"
)
