#!/usr/bin/python3
"""A fallback that no server has needs --force."""
import time

from common import said, watch
from rig import need, wait_for
from rig.orders import Desk, kill, serve
from script import CONTROL, finish, start_site

site = start_site()
desk, _, canary = Desk(site), serve(site, "1"), serve(site, "2")
robot = site.robot().drives()
need(
    wait_for(lambda: '"nav/1", "nav/2"' in desk.run("model", "x", "--all", "--why", "x").stderr,
             20), "no second server")
done = desk.run("model", "nav/2", "--fallback", "nav/1" if CONTROL else "nav-1", "--all", "--why",
                "canary", "--wait")
kill(canary)
time.sleep(3)
metres = watch(robot, 6)
finish(
    done.returncode == 0 and metres == 0,
    f"with the canary dead, the robot drove {metres:.2f} m; exit status {done.returncode}: "
    f"{said(done)}"
)
