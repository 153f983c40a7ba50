#!/usr/bin/python3
"""A task crashes two GPUs, and its robot is barred. The robot is given the same words again. In the
control it is not."""
import time

from frail import await_bar, start_fleet
from script import CONTROL, finish

site, robot, crashes = start_fleet(lambda task: task == b"crash")
robot.do("robot.set_task('crash')")
await_bar(site)
if not CONTROL:
    robot.do("robot.set_task('crash')")
time.sleep(6)
finish(len(crashes) > 2, f"the task struck {len(crashes)} GPUs")
