#!/usr/bin/python3
"""A 16-bit count of speed wraps once, so a single odometry reading says -12 m/s, between readings
of 0.5. No wheels can do that. The robot may pause, but must not wait for a person, and blame its
brakes."""
from time import sleep

from rig import Kserve, now, slow, steady
from script import CONTROL, finish, start_site

site = start_site()
site.server(Kserve(slow(0.03, steady(0.5))).url, slots=2)
robot = site.robot(setup="""
wrapped, read = [], odometry
def odometry():
    pass
def count():
    while True:
        robot.add_odometry(leash.now(), wrapped.pop(), 0) if wrapped else read()
        time.sleep(0.02)
def started():
    threading.Thread(target=count, daemon=True).start()
""").drives(1)
robot.do(f"wrapped.append({(reading := -25 if CONTROL else -12)})")  # The control's wrap is larger.
sleep(6)
start = now()
sleep(3)
halt = robot.do("robot.halt() and robot.halt().code")
finish(robot.metres(start) < 0.5, f"6 s after one reading of {reading} m/s, the robot drove "
                                  f"{robot.metres(start):.1f} m of 1.5; its halt is {halt}")
