"""python3 drive.py robot.toml 3 2 drives to x = 3 m, y = 2 m. Swap pretend.py for your hardware."""

import math
import signal
import sys
import time

import leash
from pretend import Wheels, take_picture

config, goal = sys.argv[1], (float(sys.argv[2]), float(sys.argv[3]))
signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # By default it would end with no brake.
wheels = Wheels()
# Native code writes each command to the port, so a busy interpreter cannot make one late.
base = leash.descriptor_base(wheels.port, obeys_deadlines=True)

with leash.Robot(config, base) as robot:  # On leaving, it brakes to rest and signs off.
    robot.set_task(f"drive to x={goal[0]} y={goal[1]}")
    while True:
        captured = leash.now()
        x, y, yaw, v, w = wheels.odometry()
        robot.add_frame(captured, take_picture(), [x, y, yaw, v, w])
        robot.add_odometry(captured, v, w)
        if math.dist((x, y), goal) < 0.5:
            break
        time.sleep(1 / 15 - leash.now() % (1 / 15))
print("arrived")
