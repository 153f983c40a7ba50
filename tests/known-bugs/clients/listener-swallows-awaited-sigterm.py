#!/usr/bin/python3
"""A Python program blocks SIGTERM, and looks for it twice a second. Leash does not take it."""
from time import sleep

from rig import Kserve, need, now, slow, steady, wait_for
from script import CONTROL, finish, start_site

SETUP = f"""
import signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])  # Before any thread starts.
if {not CONTROL}:
    signal.signal(signal.SIGTERM, signal.SIG_IGN)  # Any handler, as a library's, does the same.

def await_the_end():
    while not signal.sigtimedwait([signal.SIGTERM], 0):
        note("looked")
        time.sleep(0.5)
    robot.close()

def started():
    threading.Thread(target=await_the_end, daemon=True).start()
"""
site = start_site()
site.server(Kserve(slow(0.2, steady(0.5))).url, slots=4)
robot = site.robot(setup=SETUP).drives()
since = now()
need(wait_for(lambda: robot.events("looked", since), 5), robot.said())
robot.process.terminate()
sent = now()
sleep(5)
metres = robot.metres(sent + 2)
finish(metres > 0, f"{metres:.1f} m from 2 s to 5 s after SIGTERM")
