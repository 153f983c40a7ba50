#!/usr/bin/python3
"""A driving robot's folder is copied, with the mark a second after the segment, as `scp -r` may.
That sound copy is copied again, in order of name and without its files' times.

--control keeps the times.
"""
import shutil
import time

from rig import Model, Site, leash
from script import CONTROL, WORK, finish

site = Site()
site.server(Model(), slots=2)
site.robot()
site.all_drive()
(copy := WORK / "copy").mkdir()
for file in sorted((site.folder / "robot-1.log").iterdir(), reverse=True):
    shutil.copy(file, copy)
    time.sleep(1)
(second := WORK / "second").mkdir()
for file in sorted(copy.iterdir()):
    (shutil.copy2 if CONTROL else shutil.copy)(file, second)
    time.sleep(0.1)
status = leash("log", "verify", second).returncode
finish(status != 0, f"verify of the copy exits with {status}")
