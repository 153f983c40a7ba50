#!/usr/bin/python3
"""An nv12 picture whose last third is old is torn, and drives nobody. That third is all its
colour."""
from pictures import SENSOR, metres_while_stuck, serve
from script import CONTROL, finish, start_site

SETUP = f"""
import numpy as np
buffer, stuck = np.zeros((360, 320), np.uint8), False
def camera(captured):
    rows = 240 if stuck else 360  # Each transfer now ends early.
    buffer[:rows] = np.random.randint(16, 235, (rows, 320), np.uint8)
    robot.add_frame(captured, buffer, [x, y, yaw, v, w, number],
                    format="{"mono8" if CONTROL else "nv12"}")
"""
site = start_site()
serve(site)
metres = metres_while_stuck(site.robot(setup=SETUP, top=SENSOR).drives(1))
finish(metres > 0, f"it drove {metres:.2f} m from 1 to 7 s after a third of its buffer froze")
