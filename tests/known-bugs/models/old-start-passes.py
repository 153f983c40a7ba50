#!/usr/bin/python3
"""A camera's buffer keeps the top of an old frame, while the rest is new, frame after frame. With
restart markers, the two parts make a valid JPEG.

--control: the top is cut short, and nothing stands in for it.
"""
import time

from rig import HERE, Kserve, Site, now, steady
from script import CONTROL, finish, need, wait_for

TORN = f"""
old, new = (Path(r"{HERE}", when + "-frame.jpg").read_bytes() for when in ("old", "new"))
old_cut, new_cut = (frame.index(bytes([255, 212])) for frame in (old, new))
jpeg = old
"""


def policy(inputs):
    time.sleep(0.05)
    return {"actions": steady(0.5)}


site = Site()
site.server(Kserve(policy).url, slots=2)
robot = site.robot(setup=TORN)
need(wait_for(lambda: robot.metres() > 0.5, 15), "the robot never drove")
robot.tell(f"jpeg = old[:old_cut - {200 if CONTROL else 0}] + new[new_cut:]")
time.sleep(2)
start = now()
time.sleep(5)
finish(robot.metres(start) != 0, f"{robot.metres(start):.2f} m on frames with an old top")
