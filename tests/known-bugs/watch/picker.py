"""A robot on the Python module:  picker.py CONFIG WORLD.  It evaluates each line of its input,
and prints JSON."""
import json
import os
import socket
import sys
import threading
import time
from pathlib import Path

import leash

world = {
    "fps": 15,
    "lag": 0,
    "task": "go forward",
    "metres": 0,
    "v": 0,
    "w": 0,
    "until": 0,
    "follows": 1,
    "camera": True,
    "cut": None,
} | json.loads(sys.argv[2])
jpeg = (Path(__file__).parent / "frame.jpg").read_bytes()
ours, wheels = socket.socketpair(type=socket.SOCK_DGRAM)
base = leash.descriptor_base(
    ours, "{linear_m_s} {angular_rad_s} {valid_until_us} {accept_by_us}", obeys_deadlines=True
)
robot = leash.Robot(sys.argv[1], base)
reading = threading.Lock()


def clog(seconds):
    """The port takes no command for so long, as when a serial adapter hiccups."""
    with reading:
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            try:
                ours.send(b"#", socket.MSG_DONTWAIT)
            except BlockingIOError:
                time.sleep(0.002)


def turn_wheels():
    wheels.settimeout(0.03)
    while True:
        try:
            with reading:
                pass
            command = wheels.recv(200)
            if command == b"#":
                continue
            v, w, until, _ = map(float, command.split())
            world.update(v=v, w=w, until=until / 1e6, metres=world["metres"] + abs(v) * 0.02)
        except TimeoutError:
            if leash.now() > world["until"] + 0.1:
                world.update(v=0, w=0)
        robot.add_odometry(
            leash.now(), world["v"] * world["follows"], world["w"] * world["follows"]
        )


def film():
    shutter = time.monotonic()
    while True:
        shutter = max(shutter + 1 / world["fps"], time.monotonic())
        time.sleep(max(0, shutter - time.monotonic()))
        if world["camera"]:
            robot.add_frame(
                leash.now() - world["lag"],
                jpeg[: world["cut"]],
                [world["metres"], world["number"], 0, world["v"], world["w"]],
            )


for work in turn_wheels, film:
    threading.Thread(target=work, daemon=True).start()
if world["task"]:
    robot.set_task(world["task"])
for line in sys.stdin:
    try:
        result = eval(line)
    except Exception as error:
        result = repr(error)
    print(json.dumps(result, default=str), flush=True)
robot.close()
os._exit(0)
