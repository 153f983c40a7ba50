#!/usr/bin/python3
"""A sound robot is stuck. As robots.md advises, a person puts its local stop on and pulls it 0.3 m
back. It is still stuck at the next try, so the person does the same again. It must then drive.

--control: the first pull frees it. --park: the person parks it, in place of the stop.
"""
import sys
from time import sleep

from rig import need, now, wait_for
from script import CONTROL, finish, start_site
from wheels import WHEELS, halt_of, serve

PULLED = f"""{WHEELS}
gain, pull = 0, 0.0

def measure():
    robot.add_odometry(leash.now(), speed + pull, 0)
"""
ON, OFF = (("set_task('')", "set_task('go')") if "--park" in sys.argv
           else ("set_local_stop(True)", "set_local_stop(False)"))
site = start_site()
serve(site, 0.5)
robot = site.robot(setup=PULLED)
for left in [0] if CONTROL else [1, 0]:
    robot.drives(0.01)
    need(wait_for(lambda: halt_of(robot) == "base_astray", 10), "it was never blocked")
    robot.do(f"robot.{ON}")
    sleep(1)
    robot.do("pull = -0.3")
    sleep(1)
    robot.do(f"gain, pull = {1 - left}, 0")
    sleep(4)
    robot.do(f"robot.{OFF}")
began = now()
sleep(5)
metres = robot.metres(began)
finish(metres == 0, f"once free it drove {metres:.1f} m; its halt is {halt_of(robot)}")
