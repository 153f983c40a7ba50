"""A robot on the Python module, with wheels that do as they are told.

Usage: robot_program.py NAME NUMBER TASK SETUP

SETUP is Python that runs before the robot is made. It may change any name below, or define
`make_base()`, `camera(captured)`, `odometry()` or `started()` anew. Each line of standard input is
Python in a JSON string, and is answered with its value. What happens is written to NAME.events.
"""
import ctypes
import json
import math
import os  # noqa: F401 (for SETUP)
import random
import socket
import struct
import sys
import threading
import time
from pathlib import Path

import leash

SO_TIMESTAMP = 29
CLOCK_REALTIME_COARSE = 5  # It is never ahead, and stepped_clock.c leaves it alone.

name, number, task, setup = sys.argv[1], int(sys.argv[2]), sys.argv[3], sys.argv[4]
events = open(f"{name}.events", "a", buffering=1)
jpeg = (Path(__file__).parent / "frame.jpg").read_bytes()
period, lag = 1 / 15, 0.0  # The camera's.
x = y = yaw = v = w = valid_until = unread_s = 0.0
controller, port = socket.socketpair(type=socket.SOCK_DGRAM)


def note(kind, *what):
    at = leash.now() - (unread_s if kind == "tick" else 0)
    events.write(json.dumps([kind, at, *what]) + "\n")


def make_base():
    return leash.descriptor_base(port, obeys_deadlines=True)


def camera(captured):
    robot.add_frame(captured, jpeg, [x, y, yaw, v, w, number])


def unbraked():
    """The share of its last command that the base keeps, since it brakes from the deadline."""
    return max(0.0, min(1.0, 1 - (leash.now() - valid_until) / 0.25))


def odometry():
    left = unbraked()
    robot.add_odometry(leash.now(), v * left, w * left)


def started():
    """Runs before the first frame."""


def next_command():
    """It is noted at the time that it arrived, however late this thread comes to read it."""
    global unread_s
    controller.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMP, 1)
    command, [(_, _, stamp)], *_ = controller.recvmsg(256, socket.CMSG_SPACE(16))
    seconds, us = struct.unpack("ll", stamp)
    unread_s = max(0, time.clock_gettime(CLOCK_REALTIME_COARSE) - seconds - us / 1e6)
    return command


def turn_wheels():
    global x, y, yaw, v, w, valid_until
    while True:
        v, w, valid_until_us, _ = map(float, next_command().split())
        valid_until = valid_until_us / 1e6
        x, y, yaw = x + v * math.cos(yaw) * 0.02, y + v * math.sin(yaw) * 0.02, yaw + w * 0.02
        note("tick", v, w, x, y, yaw)


def sense():
    phase = random.random()
    while True:
        try:
            odometry()
            camera(leash.now() - lag)
            due = leash.now() + period - (leash.now() + phase) % period
            while due - leash.now() > 0.1:  # A slow camera does not slow the encoders.
                time.sleep(1 / 15)
                odometry()
        except RuntimeError:  # The robot is closed.
            return
        time.sleep(max(0, due - leash.now()))


def evaluate(code):
    try:
        compiled = compile(code, "order", "eval")
    except SyntaxError:
        compiled = compile(code, "order", "exec")
    return eval(compiled, globals())


exec(setup)
threading.Thread(target=turn_wheels, daemon=True).start()
robot = leash.Robot(f"{name}.toml", make_base())
robot.on_answer(lambda answer: note("answer", answer.model_version, answer.values, answer.captured))
robot.on_task_end(lambda status: note("end", status.id, status.state.name, status.reason))
if task:
    robot.set_task(task)
started()
threading.Thread(target=sense, daemon=True).start()
for line in sys.stdin:
    try:
        reply = {"value": evaluate(json.loads(line))}
    except Exception as error:
        reply = {"error": repr(error)}
    print(json.dumps(reply, default=str), flush=True)
robot.close()
ctypes.PyDLL(None).exit(0)  # It waits for the robot's last words, but for no thread of Python.
