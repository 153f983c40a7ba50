"""python3 rescue.py KEY RELAY stands in for a person, and drives a stuck robot round the glass."""

import math
import sys
import time

import leash

# m/s, rad/s and seconds: back off, turn left, pass the pane's end, and face the pillar again.
MOVES = [(-0.4, 0, 1.5), (0, 0.7, math.radians(55) / 0.7), (0.5, 0, 3.2),
         (0, -0.7, math.radians(90) / 0.7), (0.4, 0, 0.8)]

with leash.Desk(sys.argv[1], [sys.argv[2]]) as desk:
    while True:
        if not (queue := desk.queue(timeout=60)):
            time.sleep(0.2)
            continue
        print(queue[0]["robot"], "is", queue[0]["why"], flush=True)
        desk.watch(queue[0]["robot"], timeout=60)
        desk.take(why="it cannot see glass", timeout=60)
        for v, w, seconds in MOVES:
            while seconds > 0:
                began = time.monotonic()
                desk.drive(desk.picture(timeout=60), v, w)
                if desk.state()["moves"]:  # It stands for some seconds after its last jam.
                    seconds -= time.monotonic() - began
        desk.hand_back(timeout=60)
        print(queue[0]["robot"], "was driven out, and handed back", flush=True)
