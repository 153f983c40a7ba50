#!/usr/bin/python3
"""Frozen odometry halts the robot, also if its stamp is ahead and is converted anew each time."""
import time

from rig import now
from script import CONTROL, finish, start_site
from wheels import WHEELS, halt_of, serve

# The base's computer stamps by its wall clock. The program hands on the latest reading, and puts
# its stamp on the robot's clock. Reading two clocks makes the result vary by a few microseconds.
SETUP = WHEELS + f"""
ahead, frozen = {0 if CONTROL else 37}, False
def measure():
    global latest
    if not frozen:
        latest = time.time() + ahead, speed
    robot.add_odometry(leash.now() - (time.time() - latest[0]), latest[1], 0)
"""
site = start_site()
serve(site, 0.5)
robot = site.robot(setup=SETUP).drives(1.5)
robot.do("frozen, gain = True, 2")  # Nothing measures it now, and the wheels run twice too fast.
time.sleep(2)
start = now()
time.sleep(5)
wheels = robot.events("wheel", start)
metres = wheels[-1][2] - wheels[0][2] if wheels else 0
finish(metres > 0, f"it drove {metres:.2f} m from 2 to 7 s after its odometry froze; "
       f"halt: {halt_of(robot)}")
