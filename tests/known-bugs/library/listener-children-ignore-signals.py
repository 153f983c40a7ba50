#!/usr/bin/python3
"""A program that a listener starts can be ended with SIGTERM, like one that any other thread
starts."""
import sys

import subprocess
import time

from rig import Site, Wheels, hear, tell
from script import CONTROL, finish, wait_for


def robot(config):
    import leash

    children = []

    def start(*_):
        return children.append(subprocess.Popen(["sleep", "20"]))  # Say, a beeper.

    with leash.Robot(config, Wheels().base()) as robot:
        start() if CONTROL else robot.on_task_end(start)
        robot.finish_task(robot.set_task("go"))
        wait_for(lambda: children, 5)
    time.sleep(0.2)
    children[0].terminate()
    ended = wait_for(lambda: children[0].poll() is not None, 3)
    children[0].kill()
    tell(ended=ended)


if "--robot" in sys.argv:
    sys.exit(robot(sys.argv[2]))
site = Site()
ended = hear(site.robot(site.config(), *sys.argv[1:]))["ended"]
finish(not ended, "the child ended" if ended else "the child ran on, 3 s after SIGTERM")
