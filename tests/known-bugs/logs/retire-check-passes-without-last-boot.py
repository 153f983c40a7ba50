#!/usr/bin/python3
"""The check for retiring a robot fails while its last drive is not in the archive."""
from logs_kit import FAST, serve
from rig import ROOT, need
from script import CONTROL, finish, start_site

site = start_site()
serve(site)
site.issue("robot-1", "robot")
archive = site.archive()
robot = site.robot(log=archive.line + FAST + "\nimages_mb = 0").drives(1)
robot.exit()
need(archive.segments_of(robot), "nothing was archived")
if not CONTROL:
    archive.kill()
robot.start()
need(robot.drives(1).exit() == 0, "the exit was not clean")
need('The last boot must not end with "how it went on is not in this folder".'
     in (ROOT / "docs/logs.md").read_text(), "docs/logs.md now gives another check")
told = site.leash("log", "verify", archive.log_of(robot))
passes = told.returncode == 0 and "how it went on" not in told.stdout
lacking = len(list(robot.log.glob("*.leashlog"))) - len(archive.segments_of(robot))
finish(passes and lacking,
       f"the archive lacks {lacking} of 2 boots, and the check passes: {passes}")
