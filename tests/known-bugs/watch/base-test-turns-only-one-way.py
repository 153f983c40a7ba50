#!/usr/bin/python3
"""A base's watchdog has a sign error: it never ends a right turn. It is tested lifted, and then on
the floor."""
import os
import sys
import time

from rig import need, wait_for
from script import CONTROL, finish
from watching import start_site_of

BASE = """
import socket, sys, threading, time, leash
controller, port = socket.socketpair(type=socket.SOCK_DGRAM)
controller.setblocking(False)
test = leash.BaseTest("r.toml", leash.descriptor_base(port, obeys_deadlines=True))
unbraked, turns = float(sys.argv[1]), set()
def run():
    v = w = until = 0.0
    while not time.sleep(0.005):
        try:
            while True:
                v, w, until, _ = map(float, controller.recv(256).split())
        except BlockingIOError:
            at = leash.now()
        late = max(0, at - until / 1e6)
        left = lambda speed, brake: max(0, abs(speed) - brake * late) * (1 if speed > 0 else -1)
        turns.update(["left"] * (w > 0) + ["right"] * (w < 0))
        test.add_odometry(at, left(v, 4.2), w if w * unbraked > 0 else left(w, 6.3))
threading.Thread(target=run, daemon=True).start()
try:
    print(test.run(trials=2), "passed, turning", *sorted(turns))
except RuntimeError as refusal:
    print("refused:", refusal)
"""
site = start_site_of()
site.robot_config("r")
ends = []
for place in "lifted", "floor":
    keys, terminal = os.openpty()
    test = site.spawn(place, sys.executable, "-Bc", BASE, 1 if CONTROL else -1, stdin=terminal)
    need(wait_for(lambda: "Type one of these" in site.said(place), 20), site.said(place))
    os.write(keys, f"{place}\n".encode())
    need(wait_for(lambda: "Hold the space bar" in site.said(place), 20), site.said(place))
    while test.poll() is None:
        os.write(keys, b" ")
        time.sleep(0.03)
    ends.append(site.said(place).splitlines()[-1].strip())
    need(ends[-1].startswith("passed") or "still ran" in ends[-1], ends[-1])
finish(all(end.startswith("passed") for end in ends),
       f"lifted: {ends[0][:80]}; floor: {ends[1][:80]}")
