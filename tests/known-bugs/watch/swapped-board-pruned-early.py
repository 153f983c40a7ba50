#!/usr/bin/python3
"""An archive of 0.3.0 took a board's last boot only when that board was back, after another's. Its
oldest segments are then deleted, as docs/logs.md allows. Nothing is lost.

--control: the manifest has the times that this release adds.
"""
import shutil
import time

from rig import Model, Site, leash
from script import CONTROL, WORK, finish

site = Site()
site.server(Model(), slots=2)
robot = site.robot()
log, lines = site.folder / "robot-1.log", []
for number in 1, 2, 1:
    if lines:
        robot = site.robots[0] = site.start_robot("robot-1", {"number": 1})
    site.all_drive()
    robot.process.stdin.close()
    robot.process.wait()
    last = max(log.glob("*.leashlog"))
    times = f" 1 1 {int(time.time() * 1000) - 1000} 0" if CONTROL else ""
    lines.append(f"{last.stem[11:]} {number} {number}{times}\n")
    if number == 2:
        shutil.rmtree(log)
(archive := WORK / "archive").mkdir()
shutil.copy(last, archive)
(archive / "manifest.txt").write_text(lines[0] + lines[2] + lines[1])
status = leash("log", "verify", archive).returncode
finish(status != 0, f"verify exits with {status}")
