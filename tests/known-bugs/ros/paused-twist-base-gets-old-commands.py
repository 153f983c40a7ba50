#!/usr/bin/python3
"""A base that takes Twist is paused for 2 s, and the robot is stopped meanwhile. It must get no
old command afterwards.

--control: no pause.
"""
import signal
from time import sleep

from rig import isolate, need, now
from rig.ros import STOP, RosRobot
from script import CONTROL, finish, start_site

isolate()
robot = RosRobot(start_site(), stamped=False)
scanner, _ = robot.stop_node(), robot.instruct()
need(robot.drives(60, speed=0.5), "the robot never drove")
if not CONTROL:
    robot.base.signal(signal.SIGSTOP)
sleep(0.3)
scanner.repeat(STOP, 10, True)
sleep(1.7)
start = now()
robot.base.signal(signal.SIGCONT)
sleep(1)
stale = [v for _, v, *_ in robot.commands(start) if v]
finish(stale, f"{len(stale)} moving commands, up to {max(stale, default=0)} m/s, reached the base "
       "1.7 s after the stop")
