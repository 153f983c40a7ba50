"""robot.cpp in Python, with an interpreter that is often busy. Its base echoes each command.

  robot.py CONFIG INDEX BASE_PORT TIMEOUT_MS
"""

import contextlib
import ctypes
import math
import random
import signal
import socket
import sys
import time

import leash
from pretend import take_picture

COMMAND, FRAME, STOPPED, RELEASING, REPLACED = range(5)
ROBOTS, SLOTS, SLOT_S, TAG_UNIT, BRAKE = 64, 1500, 0.05, 2e-6, 4


def tell(kind: int, v: float = 0, w: float = 0, at: float = 0, accept_by: float = 0) -> None:
    port.send(f"{index} {kind} {v} {w} {round(at * 1e6)} {round(accept_by * 1e6)}".encode())


def speed_now() -> float:
    global held, lapses
    with contextlib.suppress(BlockingIOError):
        while True:
            at_us, _, _, v, _, until_us, accept_by_us = map(
                float, wheels.recv(200, socket.MSG_DONTWAIT).split())
            if timeout_s or at_us <= accept_by_us:
                held, lapses = v, at_us / 1e6 + timeout_s if timeout_s else until_us / 1e6
    return math.copysign(max(0, abs(held) - BRAKE * max(0, leash.now() - lapses)), held)


index, timeout_s = int(sys.argv[2]), int(sys.argv[4]) / 1000
port, rng, held, lapses = socket.socket(type=socket.SOCK_DGRAM), random.Random(index), 0.0, 0.0
port.connect(("127.0.0.1", int(sys.argv[3])))
wheels = port
if timeout_s:  # Leash must see such a base take each command, which UDP does not show.
    wheels = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    wheels.bind("")
    wheels.connect(f"\0leash-base-{sys.argv[3]}")
signal.signal(signal.SIGTERM, lambda *_: sys.exit())
base = leash.descriptor_base(wheels, f"{index} {COMMAND} " + (
    "{linear_m_s:.6f} {angular_rad_s:.6f} {valid_until_us} {accept_by_us}"),
    obeys_deadlines=not timeout_s)

time.sleep(0.3)  # The last boot may have moved the base.
with leash.Robot(sys.argv[1], base) as robot:
    robot.set_instruction("tagged")
    speed = rng.uniform(-0.6, 0.9)
    while True:
        time.sleep(max(SLOT_S + 0.001, 1 / 15 - leash.now() % (1 / 15)))
        captured = leash.now()
        turn = ((int(captured / SLOT_S) % SLOTS + 1) * ROBOTS + index) * TAG_UNIT
        speed = rng.uniform(-0.6, 0.9) if rng.random() < 0.05 else speed
        tell(FRAME, speed, turn, captured)
        robot.add_frame(captured, take_picture(), [speed, turn, 0, 0, 0])
        robot.add_odometry(leash.now(), speed_now(), 0)
        draw = rng.randrange(150)
        if draw == 0:
            robot.set_local_stop(True)
            tell(STOPPED)
            time.sleep(rng.uniform(0, 0.2))
            tell(RELEASING)
            robot.set_local_stop(False)
        elif draw == 1:
            robot.set_instruction("tagged")
            tell(REPLACED)
        elif draw < 12:
            ctypes.PyDLL(None).usleep(rng.choice([5000, 12_000, 12_000, 30_000, 30_000, 600_000]))
