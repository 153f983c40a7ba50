#!/usr/bin/python3
"""A robot's localiser misses the first 2.15 m from its dock, and is exact from then on. A held area
is 2.3 m to the side. The robot is killed 8 m on, and restarted at its dock. It must drive.

--control: it exits cleanly.
"""
from time import sleep

from rig import Kserve, need, now, slow, steady, wait_for
from rig.orders import Desk
from script import CONTROL, finish, start_site

site = start_site()
site.server(Kserve(slow(0.03, steady(0.8))).url, slots=2)
Desk(site).give("hold", "--area=-50,2.3,500,50")
robot = site.robot(
    on_map=True,
    setup="camera = lambda at: robot.add_frame(at, jpeg, [0 if x < 2.15 else x, 0, 0, v, w])")
need(wait_for(lambda: robot.do("x > 8"), 30), "it did not get there")
robot.exit() if CONTROL else robot.kill()
robot.start()
began = now()
sleep(12)
finish(robot.metres(began) < 1,
       f"{robot.do('robot.state().name')}; it drove {robot.metres(began):.1f} m in 12 s")
