#!/usr/bin/env python3
"""Of three relays, only C reaches the robot and the server, and A has lost C. B loses C too, just
as a hold comes. A tells the command of its save, is wiped, and returns on C's side while C still
counts B's last echo. Then B tells of its save, and the command exits with 0. A and C keep each
other sure, and steer on. In the control, A keeps its disk."""
import json
import subprocess
from time import sleep

from rig import LEASH, isolate, need, nft, now, wait_for
from rig.orders import Desk, kill, serve
from script import CONTROL, finish, start_site

OPERATOR = 4242  # The command's group, by which its packets are known.

isolate()
site = start_site(relays=3)
desk = Desk(site)
A, B, C = (address.split(":")[1] for address in site.addresses)
serve(site)
robot = site.robot().drives()
desk("lift", desk.give("limit", 1, "--all", "--wait"))


def leave(links, command_reaches):
    """Any other packet for a relay is lost, but those of robots and servers for C."""
    rules = [f"udp sport {one} udp dport {other} accept"
             for link in links for one, other in (link, link[::-1])]
    rules += [f"meta skgid {OPERATOR} udp dport {port} accept" for port in command_reaches]
    rules += [f"meta skgid {OPERATOR} drop", f"udp dport {{ {A}, {B} }} drop",
              f"udp sport {{ {A}, {B} }} udp dport {C} drop"]
    nft("flush ruleset\ntable ip cut { chain out { type filter hook output priority 0\n"
        + "\n".join(rules) + "\n}\n}\n")


sleep(3)
leave([(A, B), (B, C)], [])
sleep(4)
robot.drives()
leave([(A, B)], [A, B])
command = site.spawn("order", LEASH, "order", "hold", "--all", "--why", "spill", "--json",
                     "--key", "night-shift.key", "--relay", ",".join(site.dialled),
                     group=OPERATOR, stdout=subprocess.PIPE)
sleep(0.7)
kill(site.relays[0])
if not CONTROL:
    (site.folder / "relay-0.orders").unlink()
leave([(A, C)], [B])
site.start_relay(0)
said = json.loads(command.communicate(timeout=60)[0])
need(command.returncode == 0, f"the hold was not confirmed: {said}")
sleep(3)
start = now()
wait_for(lambda: robot.metres(start) > 2, 6)
metres = robot.metres(start)
finish(metres > 0, f"the hold is saved by {said['saved_by']}, and from 3 s later the robot drove "
                   f"{metres:.1f} m")
