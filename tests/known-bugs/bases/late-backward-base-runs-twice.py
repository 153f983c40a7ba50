#!/usr/bin/python3
"""A base is wired backwards, and acts 0.6 s late. Its odometry is true. It must latch a fault, and
not back away at each retry.

--control: it acts at once.
"""
from time import sleep

from script import CONTROL, finish, start_site
from wheels import WHEELS, halt_of, rolled, serve

site = start_site()
serve(site, 0.5)
robot = site.robot(setup=f"{WHEELS}gain, delay = -1, {0 if CONTROL else 0.6}").drives(0.01)
sleep(18)
metres = -rolled(robot)
finish(metres > 0.4, f"told to go forward, it backed {metres:.2f} m; its halt is {halt_of(robot)}")
