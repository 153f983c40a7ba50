#!/usr/bin/python3
"""A killed robot's segment loses synced blocks, and its mark is as old as what is left. A failing
card can do that in a power cut, and a restored disk image does. Logs of 0.3.0 have no mark at all.

--control keeps the last mark.
"""
import time

from rig import Model, Site, leash
from script import CONTROL, finish

site = Site()
site.server(Model(), slots=2)
robot = site.robot()
site.all_drive()
log = site.folder / "robot-1.log"
mark, segment = log / "0.leashmark", next(log.glob("*.leashlog"))
early = {path: path.read_bytes() for path in (mark, segment)}
time.sleep(3)
robot.process.kill()
robot.process.wait()
for path in [segment] if CONTROL else early:
    path.write_bytes(early[path])
status = leash("log", "verify", log).returncode
finish(status != 1, f"3 s of driving are lost, and verify exits with {status}")
