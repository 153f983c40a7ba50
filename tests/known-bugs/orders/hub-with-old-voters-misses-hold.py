#!/usr/bin/python3
"""One of two voters is replaced, and the hubs restart one at a time, as `leash keys estate` says.
The last is cut off before its turn. The control stops every hub first, as docs/hubs.md says to."""
import time

from rig import Kserve, isolate, need, nft, now, slow, steady
from rig.estate import Estate
from script import CONTROL, finish, start_site

isolate()
site = start_site(relays=0)
estate = Estate(site, hubs=3, zones=1)


def elect(*voters):
    said = estate.keys("estate", *(word for hub in voters
                                   for word in ("--hub", estate.addresses[hub])))
    for hub in range(3):
        estate.install(hub)
    return said


def restart(*hubs):
    for act in estate.kill, estate.start:
        for hub in hubs:
            act(hub)


elect(0, 1)
restart(0, 1, 2)
estate.serve(Kserve(slow(0.03, steady(0.5))).url)
estate.customer("c1", "tray")
robot = estate.robot("c1/tray", hubs=[1]).drives()
robot.exit()
if "one at a time" in elect(0, 2) and not CONTROL:
    restart(2)
    restart(0)
else:
    restart(0, 1, 2)
time.sleep(3)
ports = [address.partition(":")[2] for address in estate.addresses]
nft("table ip cut { chain in { type filter hook input priority 0; "
    f"udp sport {ports[1]} udp dport {{ {ports[0]}, {ports[2]} }} drop; "
    f"udp dport {ports[1]} udp sport {{ {ports[0]}, {ports[2]} }} drop; }}; }}")
hold = site.leash("order", "hold", "--all", "--why", "spill", "--key", "c1/operator.key",
                  "--relay", estate.addresses[0], "--timeout", 30)
need(hold.returncode == 0, hold.stderr)
nft(f"add rule ip cut in udp dport {{ {ports[0]}, {ports[2]} }} drop")  # The robot is on that side.
held = now()
robot.start()
time.sleep(12)
finish(robot.metres(held) > 0, f"it drove {robot.metres(held):.1f} m under the hold")
