#!/usr/bin/python3
"""The fleet manager hears at once of a robot's death, even if a forked child lives on."""
import atexit
import os
import signal

from rig import now
from rig.vda5050 import FleetManager
from script import CONTROL, finish, start_site

site = start_site()
manager = FleetManager(site)
robot = site.robot(task="", rest=manager.table())
manager.locates()
if not CONTROL:
    child = robot.do("os.fork() or time.sleep(120) or os._exit(0)")
    atexit.register(os.kill, child, signal.SIGKILL)
robot.kill()
died = now()
manager.hears("connection", lambda said: said["connectionState"] == "CONNECTIONBROKEN")
delay = now() - died
finish(delay > 5, f"CONNECTIONBROKEN came {delay:.1f} s after the kill")
