#!/usr/bin/python3
"""With min_turn_radius_m, a steered base's motors are never asked for a tighter turn.

A model of 380 ms steers a circle of just that radius, 2 m. Nothing fails. The control has a base
that obeys deadlines in place of the keeper."""
import time

from rig import Kserve, need, slow, steady
from rig.keeper import SETUP, Firmware
from script import CONTROL, finish, start_site

RADIUS, LIMITS = 2.0, "min_turn_radius_m = 2.0"
site = start_site()
site.server(Kserve(slow(0.38, steady(0.5, 0.5 / RADIUS))).url, slots=4)
if CONTROL:
    robot = site.robot(limits=LIMITS)
    time.sleep(15)
    speeds = [tick[1:3] for tick in robot.ticks()]
else:
    firmware = Firmware(site, "udp")
    robot = site.robot(setup=SETUP, rest=firmware.config, limits=LIMITS)
    time.sleep(15)
    speeds = [(step.v, step.w) for step in firmware.steps()]
radii = [(v / w if w else float("inf"), v) for v, w in speeds if v > 0.1]
need(len(radii) > 100, f"the robot did not drive: {robot.said()}")
tight = sum(radius < 0.9 * RADIUS for radius, _ in radii) / len(radii)
finish(tight, f"above 0.1 m/s, the turn was over a tenth too tight for {tight:.0%} of the time; "
       "the least radius was {:.2f} m, at {:.2f} m/s".format(*min(radii)))
