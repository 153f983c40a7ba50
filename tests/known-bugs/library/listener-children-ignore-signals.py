#!/usr/bin/python3
"""A program that a listener starts can be ended with SIGTERM, like one that any other thread
starts, though the robot's own program has no handler for SIGTERM."""
from rig import need, wait_for
from script import CONTROL, finish, start_site

SETUP = """
import subprocess
children = []
def start(*_):
    children.append(subprocess.Popen(["sleep", "20"]))  # Say, a beeper.
"""
robot = start_site().robot(task="", setup=SETUP)
robot.do("start()" if CONTROL else "robot.on_task_end(start)")
robot.do("robot.finish_task(robot.set_task('go'))")
need(wait_for(lambda: robot.do("len(children)"), 5), "the listener was not called")
robot.do("time.sleep(0.2) or children[0].terminate()")
ended = wait_for(lambda: robot.do("children[0].poll() is not None"), 3)
finish(not ended, "the child ended" if ended else "the child ran on, 3 s after SIGTERM")
