#!/usr/bin/python3
"""A site's only relay is restored whole from before a revocation, and its server is new."""
from rig import wait_for
from rig.orders import Desk, kill, serve
from script import CONTROL, finish, start_site

site = start_site()
kill(*site.relays)
desk = Desk(site)
site.issue("robot-1", "robot")
backup = (site.folder / "keyring.toml").read_text()
site.keys("revoke", "robot-1", "night-shift")
if not CONTROL:
    site.write("keyring.toml", backup)
    (site.folder / "keyring.toml.revoked").unlink()
site.start_relay()
limit = desk.run("limit", 0.4, "--all", "--why", "a grudge", "--timeout", 6)
serve(site)
robot = site.robot()
drives = wait_for(lambda: robot.metres() > 0, 8)
finish(drives or limit.returncode == 0, f"the revoked robot drives: {drives}; the revoked "
                                        f"operator's limit exits with {limit.returncode}")
