#!/usr/bin/python3
"""A robot whose halts have spent their budget for clips gets no more by a restart."""
import struct
import time

from rig import ROOT, need, run, wait_for
from script import CONTROL, finish, start_site

SETUP = """
import numpy as np
frames = 0
def camera(captured):
    global frames
    noise = np.random.randint(0, 256, (480, 640), np.uint8)  # 200 kB as a JPEG.
    robot.add_frame(captured, noise, [x, y, yaw, v, w, number], format="mono8")
    frames += 1
"""
STEPPED = ["env", "LD_PRELOAD=./stepped.so", "STEP_FILE=step"]
site = start_site()
run("gcc", "-shared", "-fPIC", ROOT / "tests/real/rig/stepped_clock.c", "-o", "stepped.so",
    cwd=site.folder)


def step_robots_clock(seconds):
    (site.folder / "step").write_bytes(struct.pack("q", int(seconds * 1e9)))


def halt_gets_a_clip(robot):
    before = set(robot.log.glob("*.leashclip"))
    robot.do("robot.set_local_stop(False)")
    need(wait_for(lambda: robot.do("frames") > 120, 60), "the camera gave no frames")
    robot.do("robot.set_local_stop(True); time.sleep(1); robot.set_local_stop(False)")
    robot.exit()
    return bool(set(robot.log.glob("*.leashclip")) - before)


def refills(clips_mb=256, step=0):
    step_robots_clock(0)
    robot = site.robot("", SETUP, STEPPED,  # It can save up 30 MB.
                       log=f"keep_days = 1\nclips_gb_a_day = 0.15\nclips_mb = {clips_mb}")
    need(halt_gets_a_clip(robot), "the first halt got no clip")
    step_robots_clock(step)
    robot.start("", SETUP, STEPPED)
    return halt_gets_a_clip(robot)


cases = {"a plain restart": {}} if CONTROL else {
    "a small clips_mb": {"clips_mb": 8}, "an unset clock": {"step": 100 - time.time()}}
shown = [name for name, case in cases.items() if refills(**case)]
finish(shown, f"the budget was refilled by: {', '.join(shown) or 'nothing'}")
