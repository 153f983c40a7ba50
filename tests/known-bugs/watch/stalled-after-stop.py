#!/usr/bin/python3
"""Two robots stand under their local stop for 6 s, and are released, six times. That is never a
fault.

--control: a hold in place of the local stop.
"""
import time

from rig import CONTROL, Model, Site, finish

site = Site()
site.server(Model(lambda robot: (0.35, 200, (0.5, 0))), slots=12)
for _ in range(2):
    site.robot(limits="expire_after_ms = 1000")
site.all_drive()
call, faults, words = "set_hold" if CONTROL else "set_local_stop", 0, "no fault"
for _ in range(6):
    for stop, seconds in (True, 6), (False, 2):
        for robot in site.robots:
            robot.do(f"robot.{call}({stop})")
        end, seen = time.monotonic() + seconds, False
        while time.monotonic() < end:
            if (status := site.status()).returncode == 5:
                seen, words = True, status.stdout.splitlines()[0]
            time.sleep(0.1)
        faults += seen
print(words)
finish(faults == 0, f"leash status exited with 5 after {faults} of 6 releases")
