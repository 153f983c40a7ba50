#!/usr/bin/python3
"""The config states a timeout of 40 ms, but the controller has its default of 0.5 s. Its topic is
remapped to /cmd_vel. The robot must not drive.

--control: the topic is not remapped.
"""
from rig import isolate, need, wait_for
from rig.ros import RosRobot
from script import CONTROL, finish, start_site

CONTROLLER = "/diff_drive_controller"

isolate()
robot = RosRobot(start_site(), ros="cmd_vel_timeout_ms = 40\nbase_limiter = true",
                 controller=CONTROLLER if CONTROL else "")
robot.base.do("set", "cmd_vel_timeout", 0.5).do("parameters", CONTROLLER)
robot.stop_node(), robot.instruct()
need(wait_for(lambda: robot.metres() > 0 or "has a cmd_vel_timeout" in robot.said(), 40),
     "the robot neither drove nor was refused")
robot.catch_up()
metres = robot.watch(3)
finish(metres > 0, f"it drove {metres:.1f} m on a controller that ignores its deadlines")
