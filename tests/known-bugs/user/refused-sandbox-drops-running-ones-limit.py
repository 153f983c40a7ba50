#!/usr/bin/python3
"""A second `leash sandbox` that is refused must leave the running one's configs. The control starts
no second."""
import time

from rig import LEASH, Kserve, Robot, free_port, get, need, slow, steady, wait_for
from script import CONTROL, finish, start_site

site = start_site()
address = f"127.0.0.1:{free_port()}"
words = ["sandbox", "box", "--pretend", "--address", address,
         "--model", Kserve(slow(0.05, steady(0.6))).url]
site.spawn("sandbox", LEASH, *words, "--set", "robot.limits.max_speed=0.5")
need(wait_for(lambda: get(address, "/healthz")[0] == 200, 20), "no sandbox")
if not CONTROL:
    need(site.spawn("second", LEASH, *words).wait(20) == 2, "the second was not refused")
robot = Robot(site, "box/robot-1", 1, "go", "", ()).drives()
time.sleep(1)
top = max(tick[1] for tick in robot.ticks())
finish(top > 0.501, f"the running sandbox was given 0.5 m/s, and its robot drove {top:.2f}")
