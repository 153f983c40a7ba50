#!/usr/bin/python3
"""A Python thread is due to call set_local_stop while another holds the interpreter for 0.4 s. The
stop must be on within 0.1 s.

--control: the other thread lets go of the interpreter."""
from time import sleep

from rig import Kserve, slow, steady
from script import CONTROL, finish, start_site

SETUP = f"""
import ctypes

def press():
    due = leash.now() + 0.05
    threading.Timer(0.05, lambda: (robot.set_local_stop(True), note("pressed"))).start()
    ctypes.{'CDLL' if CONTROL else 'PyDLL'}(None).usleep(400000)
    return due
"""
site = start_site()
site.server(Kserve(slow(0.05, steady(0.5))).url, slots=2)
robot = site.robot(setup=SETUP).drives()
sleep(1)
due = robot.do("press()")
sleep(1)
late = robot.events("pressed")[0][0] - due
finish(late > 0.1, f"the stop came {late:.2f} s late")
