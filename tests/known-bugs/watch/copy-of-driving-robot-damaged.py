#!/usr/bin/python3
"""A driving robot's folder is copied, with the mark a second after the segment, as `scp -r` may.
The copy is a sound part of the log.

--control takes the mark first.
"""
import shutil
import time

from rig import CONTROL, WORK, Model, Site, finish, leash

site = Site()
site.server(Model(), slots=2)
site.robot()
site.all_drive()
(copy := WORK / "copy").mkdir()
for file in sorted((site.folder / "robot-1.log").iterdir(), reverse=not CONTROL):
    shutil.copy(file, copy)
    time.sleep(1)
status = leash("log", "verify", copy).returncode
finish(status == 0, f"verify of the copy exits with {status}")
