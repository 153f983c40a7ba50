"""One robot on the Python library, with wheels that do as they are told:  rig_robot.py NAME
NUMBER TASK SETUP

It runs each line of its standard input as Python, and writes what happens to NAME.events.
"""
import json
import math
import os
import random
import socket
import sys
import threading
import time
from pathlib import Path

import leash

name, number, task, setup = sys.argv[1], int(sys.argv[2]), sys.argv[3], sys.argv[4]
events = open(f"{name}.events", "a", buffering=1)
jpeg = (Path(__file__).parent / "frame.jpg").read_bytes()
x = y = yaw = v = w = valid_until = 0.0
controller, port = socket.socketpair(type=socket.SOCK_DGRAM)


def note(kind, *what):
    events.write(json.dumps([kind, leash.now(), *what]) + "\n")


def wheels():
    global x, y, yaw, v, w, valid_until
    while True:
        v, w, valid_until_us, _ = map(float, controller.recv(256).split())
        valid_until = valid_until_us / 1e6
        x, y, yaw = x + v * math.cos(yaw) * 0.02, y + v * math.sin(yaw) * 0.02, yaw + w * 0.02
        note("tick", v, w, x, y, yaw)


def orders():
    for line in sys.stdin:
        exec(line, globals())
    os._exit(0)


def camera(captured):
    robot.add_frame(captured, jpeg, [x, y, yaw, v, w, number])


robot = leash.Robot(f"{name}.toml", leash.descriptor_base(port, obeys_deadlines=True))
robot.on_answer(lambda answer: note("answer", answer.model_version, answer.values, answer.captured))
robot.on_task_end(lambda status: note("end", status.id, status.state.name, status.reason))
robot.set_task(task)
exec(setup)
for job in wheels, orders:
    threading.Thread(target=job, daemon=True).start()
phase = random.random()
while True:
    left = max(0.0, min(1.0, 1 - (leash.now() - valid_until) / 0.25))
    robot.add_odometry(leash.now(), v * left, w * left)
    camera(leash.now())
    time.sleep(1 / 15 - (leash.now() + phase) % (1 / 15))
