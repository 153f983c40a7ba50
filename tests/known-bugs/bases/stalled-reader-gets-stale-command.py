#!/usr/bin/python3
"""A controller that only knows a timeout stalls for 1 s at speed, and then reads on. It must get
no stale command that moves it.

--control: it does not stall."""
import time

from rig import Kserve, slow, steady
from script import CONTROL, finish, start_site

STALLING = """
import os, threading
reader, writer = os.pipe()
reading = threading.Event()
reading.set()

def make_base():
    return leash.descriptor_base(writer)

def turn_wheels():
    global v, valid_until
    for line in open(reader):
        v, _, _, accept_by = map(float, line.split())
        valid_until = leash.now() + 0.04
        note("tick", v, 0, x, y, yaw)
        note("late", v, leash.now() - accept_by / 1e6)
        reading.wait()
"""
site = start_site()
site.server(Kserve(slow(0.05, steady(0.5))).url, slots=2)
robot = site.robot(setup=STALLING, limits="base_timeout_ms = 40").drives()
if not CONTROL:
    robot.do("reading.clear()")
time.sleep(1)
robot.do("reading.set()")
time.sleep(0.5)
stale = [round(late, 2) for _, v, late in robot.events("late") if v and late > 0.5]
finish(stale, f"moving commands came this many seconds late: {stale}")
