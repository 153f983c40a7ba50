#!/usr/bin/python3
"""A sound robot is blocked. As robots.md advises, a person parks it, and a second later pulls it
0.4 m back. It must drive when it next gets a task.

--control: the person pulls 4 s after the park.
"""
from time import sleep

from rig import need, now, wait_for
from script import CONTROL, finish, start_site
from wheels import WHEELS, halt_of, serve

PULLED = f"""{WHEELS}
gain, pull = 0, 0.0

def measure():
    robot.add_odometry(leash.now(), speed + pull, 0)
"""
site = start_site()
serve(site, 0.5)
robot = site.robot(setup=PULLED).drives(0.01)
need(wait_for(lambda: halt_of(robot), 10), "it was never blocked")
robot.do("robot.set_task('')")
sleep(4 if CONTROL else 1)
robot.do("pull = -0.4")
sleep(1)
robot.do("gain, pull = 1, 0")
sleep(4)
robot.do("robot.set_task('go')")
began = now()
sleep(5)
metres = robot.metres(began)
finish(metres == 0, f"on its next task it drove {metres:.1f} m; its halt is {halt_of(robot)}")
