#!/usr/bin/python3
"""A task that the model had answered meets two crashes, and its robot gets a sound task while those
GPUs are down. In the control the model has never answered the first task."""
import threading
import time

from frail import await_bar, start_fleet
from rig import now
from script import CONTROL, finish

unlucky = threading.Event()
site, robot, _ = start_fleet(
    lambda task: task == b"crash" or (unlucky.is_set() and task == b"go home"))
robot.do("robot.set_task('crash')") if CONTROL else unlucky.set()
await_bar(site)
robot.do("robot.set_task('go elsewhere')")
given = now()
time.sleep(10)
finish(robot.metres(given) == 0, f"it drove {robot.metres(given):.1f} m in 10 s")
