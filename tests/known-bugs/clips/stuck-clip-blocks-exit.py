#!/usr/bin/python3
"""A robot exits, even if a clip's write never returns."""
from rig import ROOT, need, run, wait_for
from script import CONTROL, finish, start_site

site = start_site()
run("gcc", "-shared", "-fPIC", ROOT / "tests/real/incidents/stuck_clip.c", "-o", "stuck.so",
    cwd=site.folder)
if not CONTROL:
    site.write("stuck", "")
robot = site.robot("", log="keep_days = 1", prefix=["env", "LD_PRELOAD=./stuck.so"])
robot.do("robot.mark()")
need(wait_for(lambda: list(robot.log.glob("*.leashclip")), 20), "no clip began")
robot.process.stdin.close()
ended = wait_for(lambda: robot.process.poll() is not None, 30)
robot.kill()
finish(not ended, "it exited" if ended else "close() had not returned after 30 s")
