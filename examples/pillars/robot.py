"""python3 robot.py CONFIG TRACK joins a simulated body to Leash, and visits the pillars in turn."""

import itertools
import signal
import sys
import time

import leash
from body import COMMAND, Body
from yard import PILLARS

signal.signal(signal.SIGTERM, lambda *_: sys.exit())  # By default it would end with no brake.
body = Body(leash.now(), open(sys.argv[2], "w"))
base = leash.descriptor_base(body.port, COMMAND, obeys_deadlines=True)

with leash.Robot(sys.argv[1], base) as robot:
    for colour in itertools.cycle(PILLARS):
        task = robot.set_task(f"go to the {colour} pillar")
        while robot.task_status(task).state != leash.TaskState.DONE:  # The model says when.
            time.sleep(1 / 15 - leash.now() % (1 / 15))
            body.run_until(now := leash.now())
            robot.add_odometry(now, *body.encoders())
            robot.add_frame(now, body.picture(), body.state(), format="rgb8")
        print(now, colour, flush=True)
