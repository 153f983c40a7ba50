#!/usr/bin/python3
"""A sound log that its reader may not open is not called damaged."""
import os
import shutil
import subprocess

from logs_kit import runs
from rig import LEASH, need
from script import CONTROL, finish, start_site

site = start_site()
robot = runs(site.robot(""))
robot.exit()
need(site.leash("log", "verify", robot.log).returncode == 0, "the log is not sound")
for folder in site.folder, robot.log:  # As one that 0.4.0 or `mkdir` made.
    folder.chmod(0o755)
is_root = os.geteuid() == 0
for file in robot.log.glob("*.leash*"):
    if CONTROL or not is_root:
        file.chmod(0o644 if CONTROL else 0)
shutil.rmtree(robot.log / "orders", ignore_errors=True)
program = shutil.copy(LEASH,
                      robot.log.parent) if os.statvfs(site.folder).f_flag & os.ST_NOEXEC == 0 \
    else LEASH
other = {"user": 65534, "group": 65534, "extra_groups": []} if is_root else {}
verify, audit = (subprocess.run([program, *verb, robot.log],
                                capture_output=True,
                                text=True,
                                **other) for verb in (["log", "verify"], ["audit"]))
lost = "Permission denied" in audit.stdout and audit.returncode == 1
finish(verify.returncode == 1 or lost,
       f"verify exits with {verify.returncode} ({verify.stdout.strip().rpartition('/')[2]}); "
       f"the audit finds records lost: {lost}")
