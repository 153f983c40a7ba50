#!/usr/bin/python3
"""A base that acts on its commands far too late, and so drives while it is told to stand, halts the
robot until a person clears the fault."""
import time

from rig import now
from script import CONTROL, finish, start_site
from wheels import WHEELS, halt_of, rolled, serve

site = start_site()
serve(site, 0.9)
robot = site.robot(task="", setup=WHEELS + f"delay = {0 if CONTROL else 0.7}")
time.sleep(3)
robot.do("robot.set_task('go')")
robot.drives(0.05)
time.sleep(3)  # It has now run once while it was told to stand.
start = now()
time.sleep(12)
moving = [tick[0] for tick in robot.ticks() if tick[1]]
unasked = [wheel for wheel in robot.events("wheel", start)
           if not any(0 <= wheel[0] - at <= 0.3 for at in moving)]
fastest = max((wheel[1] for wheel in unasked), default=0)
finish(
    fastest > 0.2,
    f"after its first overrun it drove {rolled(robot, start):.2f} m in 12 s, at up to "
    f"{fastest:.2f} m/s over 300 ms after the last moving command; restraints: "
    f"{robot.do('robot.restraints()')}, halt: {halt_of(robot)}")
