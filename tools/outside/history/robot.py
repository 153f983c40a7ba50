"""A robot on a keeper. The x of each frame's state is its time, in seconds since BEGAN_US.

  robot.py CONFIG BEGAN_US INSTRUCTION
"""

import signal
import sys
import time

import leash
from pretend import take_picture

signal.signal(signal.SIGTERM, lambda *_: sys.exit())
with leash.Robot(sys.argv[1], leash.keeper_base()) as robot:
    robot.set_task(sys.argv[3])
    while True:
        time.sleep(0.06)
        captured = leash.now()
        robot.add_frame(captured, take_picture(), [captured - int(sys.argv[2]) / 1e6, 0, 0, 0, 0])
