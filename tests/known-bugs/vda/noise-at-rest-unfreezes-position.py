#!/usr/bin/python3
"""A position sticks 0.5 m before a held area, with Gaussian noise of 0.15 m. The robot finds it
frozen, and stands in the area. The position stays stuck, but strays by 1 m once, backwards.

--control: no such frame.
"""
from time import sleep

from rig import Kserve, need, slow, steady, wait_for
from rig.orders import Desk
from script import CONTROL, finish, start_site

site = start_site()
site.server(Kserve(slow(0.03, steady(0.8))).url, slots=2)
desk = Desk(site)
desk.give("hold", "--area=1,-5,500,5")
robot = site.robot(setup="""
import random
noise, jumps = random.Random(1), []
def camera(at):
    robot.add_frame(at, jpeg, [jumps.pop() if jumps else noise.gauss(0, 0.15),
                               noise.gauss(0, 0.15), yaw, v, w])
""")
need(wait_for(lambda: robot.do("x > 0.4 and v == 0 and robot.halt() is not None"), 30),
     "never held")
sleep(2)
held = robot.do("x")
for jump in -1, -2, -4:
    if not CONTROL:
        robot.do(f"jumps.append({jump})")
    sleep(8)
    print(robot.do("x"), robot.do("str(robot.halt())"))
more = robot.do("x") - held
finish(more > 1, f"held at x = {held:.1f}; then it drove {more:.1f} m more in the held area")
