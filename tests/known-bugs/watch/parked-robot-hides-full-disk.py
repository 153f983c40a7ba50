#!/usr/bin/python3
"""Another program fills the disk of a robot that is parked."""
import atexit
import os
import time

from rig import isolate, run, wait_for
from script import CONTROL, finish, start_site
from watching import green, model, status

isolate(network=False, mounts=True)
site = start_site()
card = site.folder / "card"
card.mkdir()
run("mount", "-t", "tmpfs", "-o", "size=4g", "none", card)
atexit.register(run, "umount", "--lazy", card)
(card / "log").mkdir()
(site.folder / "robot-1.log").symlink_to(card / "log")
site.server(model().url, slots=2)
robot = site.robot().drives()
green(site)
if not CONTROL:
    robot.do("robot.set_task('')")
time.sleep(8)
run("mount", "-o", "remount,size=4m", card)  # As if the rest had been filled.
wait_for(lambda: time.sleep(1) or "disk_low" in status(site)["causes"], 30)
said, free = status(site), os.statvfs(card)
finish(
    said["exit"] == 0,
    f"{free.f_bavail * free.f_frsize / 1e6:.1f} MB are free; exit {said['exit']}, "
    f"{said['causes']}, log_hours_left {said['all_robots'][0]['log_hours_left']}")
