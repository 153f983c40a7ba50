#!/usr/bin/python3
"""A base that takes 530 ms to stop from 1 m/s halts its robot, also if its plans' speeds vary."""
import time

import numpy as np

from rig import Kserve, now, slow, wait_for
from script import CONTROL, finish, start_site
from wheels import WHEELS, halt_of


def plan():
    """Five times a second it changes its mind, between 1 and 0.7 m/s."""
    times = now() + 0.1 * np.arange(20)
    speeds = np.where((times // 0.2 % 2 == 0) | CONTROL, 1.0, 0.7)
    return np.float32([speeds, 0 * speeds]).T


site = start_site()
site.server(Kserve(slow(0.05, plan)).url, slots=2)
robot, stops = site.robot(setup=WHEELS + "fall = 1 / 0.53").drives(0.1), []
while len(stops) < 5 and wait_for(lambda: robot.do("speed") > 0.7, 5):
    time.sleep(1.5)
    robot.do("end = time.time() + 3\nwhile speed < 0.95 and time.time() < end: time.sleep(0.002)\n"
             "robot.set_hold(True)")
    began = now()
    time.sleep(1.5)
    stops += [round(1000 * (wheel[0] - began)) for wheel in robot.events("wheel", began)[-1:]]
    robot.do("robot.set_hold(False)")
time.sleep(0.3)
finish(
    sum(stop > 470 for stop in stops) > 2, f"it made stops of {stops} ms; halt: {halt_of(robot)}")
