#!/usr/bin/python3
"""A robot's first boot has a clock that is an hour ahead. The next two of its four are lost.

--control: its clock is right.
"""
import os
import struct
import subprocess

from rig import HERE, Model, Site, leash
from script import CONTROL, WORK, finish

subprocess.run(["cc", "-shared", "-fPIC", HERE / "../ros/stepped_clock.c", "-o", WORK / "clock.so"],
               check=True)
(WORK / "step").write_bytes(struct.pack("q", 0 if CONTROL else 3600 * 10**9))
site = Site()
site.server(Model(), slots=2)
os.environ |= {"LD_PRELOAD": str(WORK / "clock.so"), "STEP_FILE": str(WORK / "step")}
site.robot()
del os.environ["LD_PRELOAD"]
for boot in range(4):
    if boot > 0:
        site.robots[0] = site.start_robot("robot-1", {"number": 1})
    site.all_drive()
    site.robots[0].process.stdin.close()
    site.robots[0].process.wait()
log = site.folder / "robot-1.log"
for lost in sorted(log.glob("*.leashlog"))[1:3]:
    lost.unlink()
status = leash("log", "verify", log).returncode
finish(status != 1, f"two boots are lost, and verify exits with {status}")
