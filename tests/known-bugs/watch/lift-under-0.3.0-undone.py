#!/usr/bin/python3
"""A limit of zero is lifted as 0.3.0 lifts it, in the log's folder alone. Then this release starts.

--control also deletes the second copy.
"""
import shutil

from rig import CONTROL, Model, Site, finish, need, wait_for

site = Site()
site.server(Model(), slots=2)
robot = site.robot()
site.all_drive()
robot.do("robot.set_speed_limit(0)")
log, spare = site.folder / "robot-1.log", site.folder / "robot-1.log.restraints"
need(wait_for(lambda: (log / "speed_limit=0").exists(), 5), "the limit was not saved")
robot.process.stdin.close()
robot.process.wait()
(log / "speed_limit=0").rename(log / "speed_limit=inf")
if CONTROL:
    shutil.rmtree(spare)
robot = site.start_robot("robot-1", {"number": 1})
drove = wait_for(lambda: (robot.metres() or 0) > 0.3, 8)
finish(drove, "it drives" if drove else "it stands under the limit that was lifted")
