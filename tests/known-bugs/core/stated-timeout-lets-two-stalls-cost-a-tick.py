#!/usr/bin/python3
"""Two stalls of under 12 ms in one stop cost no tick.

The base obeys deadlines, and its config also states base_timeout_ms. The control omits that."""
import os
import signal
import time

from rig import Kserve, need, now, slow, steady, wait_for
from rig.stalls import Stalls
from script import CONTROL, finish, start_site

STALL = 0.0112


def stall(at):
    time.sleep(max(0, at - now()))
    began = now()
    robot.process.send_signal(signal.SIGSTOP)
    time.sleep(max(0, began + STALL - now()))
    robot.process.send_signal(signal.SIGCONT)
    return now() - began


site = start_site()
host = Stalls(site)
site.server(Kserve(slow(0.05, steady(1.0))).url, slots=4)
robot = site.robot(limits="" if CONTROL else "base_timeout_ms = 50")
trials, lost, longest, end = 0, 0, 0, now() + 45
while trials < 10 and now() < end:
    robot.do("robot.set_task('go')")
    if not wait_for(lambda: robot.do("v") > 0.999, 5):
        continue
    tick = robot.do("valid_until")  # A tick begins then.
    robot.do("robot.set_task('')")
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(45))
    took = max(stall(tick + 0.0797), stall(tick + 0.1094))
    os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))
    time.sleep(0.5)
    skipped = len(robot.ticks(tick + 0.079, tick + 0.179)) < 5
    if took < 0.0116 and not host.any(tick - 0.7, now()):
        trials, lost, longest = trials + 1, lost + skipped, max(longest, took)
need(trials >= 5, "the host stalled too often")
finish(lost > 1, f"two stalls of at most {longest * 1e3:.1f} ms cost a tick in {lost} of {trials} "
       "stops")
