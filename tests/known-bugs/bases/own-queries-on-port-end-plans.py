#!/usr/bin/python3
"""A program may ask its controller for odometry on the port that a descriptor_base writes to."""
import time

from rig import now
from script import CONTROL, finish, start_site
from wheels import serve

# The controller reads all that waits every 5 ms. The program asks it for odometry at 30 Hz.
SETUP = f"""
line = controller
line.setblocking(False)
class controller:
    def recv(size):
        while True:
            try:
                if (text := line.recv(size)) != b"?":
                    return text
            except BlockingIOError:
                time.sleep(0.005)
def started():
    def ask():
        while not {CONTROL}:
            port.send(b"?")
            time.sleep(1 / 30)
    threading.Thread(target=ask, daemon=True).start()
"""
site = start_site()
serve(site, 1.0)
robot = site.robot(setup=SETUP).drives(0.1)
start = now()
time.sleep(10)
metres = robot.metres(start)
finish(
    metres < 4,
    f"it drove {metres:.2f} m in 10 s on plans of 1 m/s, with {len(robot.ticks(start))} "
    f"commands; halt: {robot.do('robot.halt()')}")
