#!/usr/bin/python3
"""A clip that outgrows `clips_mb` keeps a bumper's mark, also if a stop follows the mark."""
import time

from logs_kit import jsonl, runs, seconds
from rig import need
from script import CONTROL, finish, start_site

SETUP = """
import numpy as np
def camera(captured):
    noise = np.random.randint(0, 256, (240, 400), np.uint8)  # 65 kB as a JPEG.
    robot.add_frame(captured, noise, [x, y, yaw, v, w, number], format="mono8")
"""
site = start_site()
robot = runs(site.robot("go", SETUP, log="keep_days = 1\nclips_mb = 8"))
time.sleep(4)
marked = robot.do("(robot.mark('bumper'), time.time())[1]")
time.sleep(2)
robot.do(f"robot.set_local_stop({not CONTROL})")
time.sleep(12)
robot.exit()
site.leash("log", "export", robot.log, "--frames", "frames")
times = [seconds(one["time"]) - marked for one in jsonl(site.folder / "frames/frames.jsonl")]
need(times, "no frame was kept")
named = "bumper" in site.leash("log", "clips", robot.log).stdout
finish(not named, f"{sum(-4 < at <= 0 for at in times)} frames of the 4 s before the mark are "
       f"kept, and {sum(at > 0 for at in times)} after it; the list names the mark: {named}")
