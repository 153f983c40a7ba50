#!/usr/bin/python3
"""A controller on UDP obeys both deadlines, and has no limiter. Its link is out for 0.2 s at 1 m/s.
The first command that then arrives must not speed its braking wheels up.

--control: the link is never out."""
import socket
import threading
import time

from rig import free_port, need, now, wait_for
from rig.recording import serve_as_told
from script import CONTROL, finish, start_site

link = socket.socket(type=socket.SOCK_DGRAM)
link.bind(("127.0.0.1", free_port()))
SETUP = f"""
port = socket.socket(type=socket.SOCK_DGRAM)
port.connect({link.getsockname()})
heard = False

def odometry():
    if not heard:
        robot.add_odometry(leash.now(), 0, 0)

def read():
    global heard
    while True:
        robot.add_odometry(*map(float, port.recv(256).split()), 0)
        heard = True

def started():
    threading.Thread(target=read, daemon=True).start()
"""
cut_until, steps = 0, []


def control():
    told, until = 0, 0
    while True:
        line, robot = link.recvfrom(256)
        speed, _, valid_until_us, accept_by_us = map(float, line.split())
        if cut_until < (at := now()) <= accept_by_us / 1e6:
            wheels = max(0, told - 4 * max(0, at - until))
            steps.append((at, wheels, speed))
            told, until = speed, valid_until_us / 1e6
            link.sendto(f"{at} {wheels}".encode(), robot)


threading.Thread(target=control, daemon=True).start()
site = start_site()
serve_as_told(site)
site.robot(setup=SETUP, task="v=1")
need(wait_for(lambda: [step[1] for step in steps[-20:]] == [1] * 20, 30), "it did not cruise")
began = now()
cut_until = began + (0 if CONTROL else 0.2)
time.sleep(1)
_, wheels, speed = max((one for one in steps if one[0] > began), key=lambda one: one[2] - one[1])
finish(speed - wheels > 0.1, f"wheels at {wheels:.2f} m/s were told {speed:.2f} in one step")
