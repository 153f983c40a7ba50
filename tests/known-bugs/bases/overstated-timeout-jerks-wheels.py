#!/usr/bin/python3
"""The config states a timeout of 150 ms, but the base brakes after 50. The robot freezes for 100 ms
at 0.5 m/s. Its next command must not speed the braking wheels up.

--control: the config states the true timeout."""
from rig import need, wait_for
from rig.recording import AFTER_WRITE, CRUISE, RecordingRobot, serve_as_told
from script import CONTROL, finish, start_site

site = start_site()
serve_as_told(site)
robot = RecordingRobot(site, limits={"base_timeout_ms": 50 if CONTROL else 150, "max_speed": 0.5,
                                     "max_turn_rate": 0.7})
robot.tell("task v=0.5")
need(wait_for(robot.speed, 15), "the robot did not drive")
rises = []
for _ in range(4):
    if struck := robot.strike(AFTER_WRITE, CRUISE, 100000, speed=500000, alone=False):
        last, first = struck[0][-1], struck[1][0]
        rises.append(first.v - max(0, last.v - 4 * (first.t - last.t - 50000)))
need(rises, "no freeze struck")
finish(max(rises) > 30000, f"the wheels were told up to {max(rises) / 1e6:.2f} m/s more at once")
