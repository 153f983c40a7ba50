#!/usr/bin/python3
"""No plan drives on a frame over 500 ms old, though the camera's clock is seen to be far ahead."""
from time import sleep

from rig import need, now
from rig.ros import RosRobot
from script import CONTROL, finish
from stock import own_site, set_going

DELAY = 0.21
robot = RosRobot(own_site())
set_going(robot)
camera = robot.camera.do("set", "image_lead", 0 if CONTROL else 0.2)
ages = []
for _ in range(4):
    camera.do("set", "image_delay", 0.001).do("set", "camera_off", 0)  # These show the lead.
    sleep(0.5)
    camera.do("set", "image_delay", DELAY)
    sleep(2)
    camera.do("set", "camera_off", 1)
    off = now()
    sleep(1)
    newest = max(at for at, _ in camera.of("exposed") if at + DELAY < off + 0.05)
    # A brake only slows, so a command that does not is a plan's.
    commands = robot.commands(off - 1)
    ages += [
        later[0] - newest for one, later in zip(commands, commands[1:]) if later[1] >= one[1] > 0
    ]
need(ages or not CONTROL, "it never drove")
oldest = max(ages, default=0)
finish(oldest > 0.52, f"a plan drove {oldest * 1000:.0f} ms after the newest frame was exposed")
