#!/usr/bin/python3
"""On an ordinary TCP socket, the commands that the log confirms reach the controller in time."""
import socket
import threading
import time

from rig import free_port, need, now, wait_for
from script import CONTROL, finish, start_site
from wheels import serve

listener = socket.create_server(("127.0.0.1", free_port()))
SETUP = f"""
port = socket.create_connection({listener.getsockname()})
if {CONTROL}:
    port.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
odometry = lambda: None
def started():
    def read():
        for line in port.makefile():
            robot.add_odometry(*map(float, line.split()), 0)
    threading.Thread(target=read, daemon=True).start()
"""
heard, told, until = [], 0.0, 0.0


def wheels():
    return max(0, told - 4 * max(0, now() - until))


def control():
    """It obeys both deadlines, and reports its speed 25 times a second."""
    global told, until
    line, _ = listener.accept()
    line.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def report():
        while reporting:
            line.send(f"{now()} {wheels()}\n".encode())
            time.sleep(0.04)

    threading.Thread(target=report, daemon=True).start()
    for text in line.makefile():
        speed, _, valid_until_us, accept_by_us = map(float, text.split())
        late = now() - accept_by_us / 1e6
        heard.append((speed, late))
        if late <= 0:
            told, until = speed, valid_until_us / 1e6


reporting = True
threading.Thread(target=control, daemon=True).start()
site = start_site()
serve(site, 0.8)
robot = site.robot(setup=SETUP)
wait_for(lambda: told > 0.5 or robot.process.poll() is not None, 30)
if "ValueError" in robot.said():
    finish(False, "the descriptor was refused")
need(told > 0.5, f"it did not drive: {robot.said()}")
time.sleep(8)
reporting = False
time.sleep(0.1)
robot.exit()
lates = [late for speed, late in heard if speed and late > 0]
moving = sum(row["confirmed"] == "1" and float(row["v"] or 0) > 0 for row in robot.rows())
taken = sum(speed > 0 for speed, _ in heard) - len(lates)
finish(
    moving - taken > 0.05 * moving,
    f"the log confirms {moving} moving commands, and the controller "
    f"could take {taken}; the rest came up to {1000 * max(lates, default=0):.0f} ms past accept_by")
