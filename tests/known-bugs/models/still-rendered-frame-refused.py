#!/usr/bin/python3
"""A rendered camera writes restart markers. The top of its scene changes, and takes as many bytes
as before, so the frame looks just like one that was torn. Then the scene stands still.

--control: the top takes a few bytes more.
"""
import time

from rig import HERE, Kserve, Site, now, steady
from script import CONTROL, finish, need, wait_for

FRAMES = f"""
old, new = (Path(r"{HERE}", when + "-frame.jpg").read_bytes() for when in ("old", "new"))
old_cut, new_cut = (frame.index(bytes([255, 212])) for frame in (old, new))
def commented(frame, size):
    return frame[:2] + bytes([255, 254]) + (size + 2).to_bytes(2, "big") + bytes(size) + frame[2:]
jpeg = commented(old, new_cut)
"""


def policy(inputs):
    time.sleep(0.05)
    return {"actions": steady(0.5)}


site = Site()
site.server(Kserve(policy).url, slots=2)
robot = site.robot(setup=FRAMES)
need(wait_for(lambda: robot.metres() > 1, 15), "the robot never drove")
robot.tell(f"jpeg = commented(new[:new_cut] + old[old_cut:], old_cut + {7 if CONTROL else 0})")
time.sleep(4)
start = now()
time.sleep(4)
finish(robot.metres(start) <= 0, f"{robot.metres(start):.2f} m on a whole frame")
