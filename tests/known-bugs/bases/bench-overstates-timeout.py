#!/usr/bin/python3
"""With the config that the bench test prints, a short freeze does not make Leash speed up wheels
that have begun to brake."""
import os
import re
import signal
import subprocess
import sys
import time

from controller import Controller
from rig import need, now, wait_for
from script import CONTROL, finish, start_site
from wheels import serve

site = start_site()
serve(site, 0.5)
base = Controller(site, 0.045, odometry_delay=0 if CONTROL else 0.1)
BENCH = f"""
import socket, threading, leash
{base.setup}
robot = leash.BaseTest("robot-1.toml", make_base())
started()
print(robot.run(2), flush=True)
"""
site.robot_config("robot-1")
keys, terminal = os.openpty()
bench = site.spawn("bench",
                   sys.executable,
                   "-c",
                   BENCH,
                   stdin=terminal,
                   stdout=subprocess.PIPE,
                   text=True)
need(wait_for(lambda: "Type one" in site.said("bench"), 10), site.said("bench"))
os.write(keys, b"lifted\n")
need(wait_for(lambda: os.write(keys, b" ") and bench.poll() is not None, 70),
     "the test did not end")
if bench.returncode != 0 and not CONTROL and "odometry" in site.said("bench").splitlines()[-1]:
    finish(False, "the bench test refused this odometry")
need(bench.returncode == 0, site.said("bench"))
limits = bench.stdout.read().replace("[limits]", "")
timeout_ms = int(re.search(r"base_timeout_ms = (\d+)", limits)[1])

robot, jumps = site.robot(setup=base.setup, limits=limits), []
for _ in range(5):
    need(wait_for(lambda: base.speed == 0.5, 20), f"it did not drive: {robot.said()}")
    time.sleep(0.5)
    robot.process.send_signal(signal.SIGSTOP)
    time.sleep(0.115)
    wheels, woke = base.speed, now()
    robot.process.send_signal(signal.SIGCONT)
    time.sleep(1)
    jumps.append(round(next(told for at, told in base.commands if at > woke) - wheels, 2))
finish(
    max(jumps) > 0.1,
    f"it advised {timeout_ms} ms for a timeout of 45; after each freeze the first "
    f"command was {jumps} m/s above the wheels")
