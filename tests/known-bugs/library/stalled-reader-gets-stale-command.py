#!/usr/bin/python3
"""A controller that only knows a timeout reads a descriptor_base's pipe, and stalls for 1 s at
speed. It must get no stale command afterwards. With --control it does not stall."""
import os
import sys
import threading
import time

from rig import Site, film, hear, now, tell
from script import CONTROL, finish, need, wait_for


def robot(config):
    import leash

    reader, writer = os.pipe()
    commands, reading = [], threading.Event()  # (speed, seconds past accept_by)

    def control_motors():
        for line in open(reader):
            speed, _, _, accept_by = map(float, line.split())
            commands.append((speed, now() - accept_by / 1e6))
            reading.wait()

    reading.set()
    threading.Thread(target=control_motors, daemon=True).start()
    form = "{linear_m_s} {angular_rad_s} {valid_until_us} {accept_by_us}\n"
    with leash.Robot(config, leash.descriptor_base(writer, form)) as robot:
        film(robot, lambda: commands[-1][0] if commands and reading.is_set() else 0)
        robot.set_task("go")
        drove = wait_for(lambda: commands and commands[-1][0] > 0.7, 15)
        if not CONTROL:
            reading.clear()
        time.sleep(1)
        reading.set()
        time.sleep(0.5)
        tell(drove=drove, stale=[round(late, 2) for v, late in commands if v and late > 0.5])


if "--robot" in sys.argv:
    sys.exit(robot(sys.argv[2]))
site = Site()
said = hear(site.robot(site.config(limits="base_timeout_ms = 40\n"), *sys.argv[1:]))
need(said["drove"], "the robot did not drive")
finish(said["stale"], f"moving commands came this many seconds late: {said['stale']}")
