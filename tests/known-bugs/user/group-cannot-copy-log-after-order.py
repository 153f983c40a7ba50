#!/usr/bin/python3
"""A member of the log's group must be able to copy it after an order. The control gives no
order."""
import os
import shutil
import subprocess

from rig import LEASH, Kserve, need, slow, steady
from script import CONTROL, finish, start_site

site = start_site()
site.server(Kserve(slow(0.05, steady(0.5))).url)
robot = site.robot().drives()
if not CONTROL:
    site.issue("operator", "operator")
    given = site.leash("order", "hold", "--all", "--why", "a touch", "--wait", "--key",
                       "operator.key", "--relay", site.addresses[0])
    need(given.returncode == 0, given.stderr)
robot.exit()
closed = [file.name for file in robot.log.iterdir() if not file.stat().st_mode & 0o040]
if os.geteuid() != 0:
    finish(closed, f"closed to the group: {closed}")
site.folder.chmod(0o777)
shutil.copy(LEASH, site.folder / "leash")
copy, backup = (subprocess.run(words, cwd=site.folder, user=65534, group=robot.log.stat().st_gid,
                               extra_groups=[], capture_output=True, text=True)
                for words in (["./leash", "log", "copy", robot.log, "incident"],
                              ["tar", "cf", "backup.tar", robot.log.name]))
finish(copy.returncode or backup.returncode,
       f"log copy gave {copy.returncode}, tar {backup.returncode}; closed to the group: {closed}")
