#!/usr/bin/python3
"""`hold --all --wait` exits with 0 only once a robot that a relay steers is at rest, even if it
signed off a moment ago."""
import atexit
import json
import re
import time

from rig import Site, need, now, wait_for
from rig.orders import serve
from script import CONTROL, finish

site = Site(relays=2, proxied=True)
atexit.register(site.close)
site.issue("desk", "operator")
serve(site, m_s=1.0)
time.sleep(4)
robot = site.robot()


def order(*words):
    return site.leash("order", *words, "--json", "--key", "desk.key", "--relay",
                      ",".join(site.addresses))


for _ in range(3):
    robot.drives(2)
    first = site.proxies[int(re.findall(r"attached to relay-(\d)", robot.said())[-1])]
    robot.exit()
    left = now()
    first.late, first.deaf = set(
    ), True  # After its restart the robot reaches only the other relay.
    robot.start()
    need(wait_for(lambda: any(tick[1] > 0.8 for tick in robot.ticks(left)), 30), robot.said())
    time.sleep(4 * CONTROL)
    done = order("hold", "--all", "--why", "a spill", "--wait")
    returned, said = now(), json.loads(done.stdout)
    time.sleep(1)
    speed = max(tick[1] for tick in robot.ticks(returned))
    if shown := done.returncode == 0 and robot.name not in said["obeying"]:
        break
    first.deaf = False
    order("lift", said["id"])
finish(
    shown,
    f"{returned - left:.1f} s after the restart: exit {done.returncode}, obeying "
    f"{said['obeying']}, and the robot then had {speed:.2f} m/s"
)
