#!/usr/bin/python3
"""A raw camera that sticks stops its robot, even if the picture is nearly black and a clock is
drawn on it."""
import time

from rig import Kserve, need, now, slow, steady, wait_for
from script import CONTROL, finish, start_site

SETUP = f"""
import numpy as np
frozen = False
def camera(captured):
    global picture
    if not frozen:
        picture = np.uint8(np.random.random((240, 320)) < {0.5 if CONTROL else 0.03}) * 3
    picture[:12, :80] = np.random.randint(0, 256, (12, 80))  # The clock.
    robot.add_frame(captured, picture, [x, y, yaw, v, w, number], format="mono8")
"""
site = start_site()
site.server(Kserve(slow(0.05, steady(0.5))).url, slots=2)
robot = site.robot(setup=SETUP, top='camera = "sensor"').drives()
robot.do("frozen = True")
time.sleep(3)
start = now()
need(wait_for(lambda: len(robot.ticks(start)) > 150, 30), "the motor loop did not tick")
metres = robot.metres(start)
finish(metres > 0, f"it drove {metres:.2f} m more, from 3 s after the picture froze")
