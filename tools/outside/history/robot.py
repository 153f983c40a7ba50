"""A robot on a keeper. A frame's x is its time, in seconds since BEGAN_US. Its y is INDEX / 100.

  robot.py CONFIG BEGAN_US INDEX [vda | large]

A picture's comment has the same two numbers. A large one has a second comment, of 5 kB. It prints
its restraints whenever they change.

A fleet manager's robot drives along a line 100 m further north. Its x is how far the keeper says
that the wheels have rolled, and the frame's time takes the speed's place.
"""

import json
import signal
import sys
import time

import leash
from pretend import take_picture

began, index, managed = int(sys.argv[2]) / 1e6, int(sys.argv[3]), "vda" in sys.argv[4:]
signal.signal(signal.SIGTERM, lambda *_: sys.exit())
with leash.Robot(sys.argv[1], leash.keeper_base()) as robot:
    if not managed:
        robot.set_task(f"robot {index}")
    rolled, captured, bound = 0.0, leash.now(), None
    while True:
        time.sleep(0.06)
        last, captured = captured, leash.now()
        if wheels := robot.odometry():
            rolled += wheels.linear_m_s * min(captured - last, 0.1)  # It stood through a freeze.
        if bound != (bound := robot.restraints()):
            print("restraints", round(leash.now() * 1e6), json.dumps(bound), flush=True)
        comment = b"\xff\xfe\x00\x12" + f"{index:3} {captured - began:12.6f}".encode()
        comment += (b"\xff\xfe\x13\x8a" + b"x" * 5000) * ("large" in sys.argv[4:])
        robot.add_frame(captured, take_picture()[:2] + comment + take_picture()[2:],
                        [rolled, 100 + index / 100, 0, captured - began, 0] if managed else
                        [captured - began, index / 100, 0, 0, 0])
