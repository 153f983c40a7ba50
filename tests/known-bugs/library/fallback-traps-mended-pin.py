#!/usr/bin/python3
"""A robot with a pin and a fallback drives again once its canary's spell of useless plans is
over."""
import sys

import time

from rig import CONTROL, Model, Site, Wheels, finish, hear, need, now, tell


def robot(config):
    import leash

    wheels = Wheels()
    robot = leash.Robot(config, wheels.base())
    wheels.feed(robot)
    robot.set_model("v-two", "" if CONTROL else "v-one")
    robot.set_task("go")
    for line in sys.stdin:
        tell(metres=0.02 * sum(c[1] for c in wheels.commands if c[0] > float(line)))


if "--robot" in sys.argv:
    sys.exit(robot(sys.argv[2]))


def metres_since(start):
    print(start, file=picker.stdin, flush=True)
    return hear(picker)["metres"]


steps = 20
site, canary = Site(Model(0.12)), Model(
    0.12, "v-two", lambda inputs: {"actions": [0.8, 0.0] * steps}
)
site.server(canary)
picker = site.robot(site.config(), *sys.argv[1:])
time.sleep(6)
need(metres_since(0) > 2, "the robot did not drive")
steps = 1  # For 4 s its plans cover 100 ms, and so are over when they arrive.
time.sleep(4)
steps, mended = 20, now()
time.sleep(25)
metres = metres_since(mended)
calls = [sum(at > mended for at, _ in model.calls) for model in (canary, site.model)]
print(site.leash("status", site.address).stdout.splitlines()[0])
finish(
    metres > 5,
    (
        f"{metres:.1f} m in the 25 s after the mend; the pin had {calls[0]} calls, and the fallback"
        f" {calls[1]}"
    ),
)
