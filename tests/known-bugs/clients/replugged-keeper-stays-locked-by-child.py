#!/usr/bin/python3
"""A keeper's USB device comes back, the program forks a worker, and dies. It can start again."""
import os
import signal

from rig import need, now, wait_for
from rig.keeper import SETUP, Firmware
from script import CONTROL, finish, start_site

WORKER = """import multiprocessing
multiprocessing.get_context("fork").Process(target=time.sleep, args=[25]).start()"""

site = start_site()
keeper = Firmware(site)
robot = site.robot(task="", setup=SETUP, rest=keeper.config)


def commands_come():
    since = now()
    return wait_for(lambda: len(keeper.taken(since)) > 20 or robot.process.poll(), 10) is True


need(commands_come(), robot.said())
if not CONTROL:
    keeper.replugging = True
    need(wait_for(lambda: not keeper.replugging, 5) and commands_come(), robot.said())
robot.do(WORKER)
worker = robot.do("multiprocessing.active_children()[0].pid")
robot.kill()
robot.start("", SETUP)
started = commands_come()
os.kill(worker, signal.SIGKILL)
finish(not started, "the robot started again" if started else
       f"the restart ended with {robot.process.poll()}: {robot.said().splitlines()[-1]}")
