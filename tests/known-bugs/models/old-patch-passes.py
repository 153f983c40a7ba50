#!/usr/bin/python3
"""A camera with no noise leaves 64 bytes of an old frame in the middle of a new one, and the count
of blocks comes out right. No such frame may drive the robot.

--control: those bytes are left out.
"""
import time

from rig import HERE, Kserve, Site, now, steady
from script import CONTROL, finish, need, wait_for

FRAMES = f"""
old, new = (Path(r"{HERE}", when + "-frame.jpg").read_bytes() for when in ("old", "new"))
jpeg = old
"""
AT, END = 2625, 2689  # At about three places in ten, the count is right.


def policy(inputs):
    time.sleep(0.05)
    return {"actions": steady(0.5)}


site = Site()
site.server(Kserve(policy).url, slots=2)
robot = site.robot(setup=FRAMES)
need(wait_for(lambda: robot.metres() > 0.5, 15), "the robot never drove")
robot.tell(f"jpeg = new[:{AT}] + old[{AT}:{AT if CONTROL else END}] + new[{END}:]")
time.sleep(2)
start = now()
time.sleep(3)
finish(robot.metres(start) != 0, f"{robot.metres(start):.2f} m on frames with an old patch")
