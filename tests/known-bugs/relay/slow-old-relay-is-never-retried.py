#!/usr/bin/python3
"""A robot must return to a relay of 0.4.0 with the larger pool, after that pool's slow spell.

It needs root, and OLD_BUILD to name a build of 0.4.0. The control runs this release's relays.
"""
import json
import os
import time

from rig import LEASH, Kserve, isolate, need, nft, steady, wait_for
from script import CONTROL, finish, start_site

need(CONTROL or "OLD_BUILD" in os.environ, "set OLD_BUILD to a build of 0.4.0")
isolate()
site = start_site(relays=2)
for i, relay in enumerate(site.relays):
    relay.kill()
    relay.wait()
    site.spawn(relay.name, LEASH if CONTROL else f"{os.environ['OLD_BUILD']}/leash", "relay",
               f"relay-{i}.toml")
seconds = [0.1, 0.1]


def add_server(i):
    """Only relay i hears it."""
    def policy(_):
        time.sleep(seconds[i])
        return {"actions": steady(0.5)}
    site.prefix = ["setpriv", "--clear-groups", "--regid", 1000 + i]
    site.server(Kserve(policy).url)
    site.prefix = ()


def is_at(i):
    relays = json.loads(site.status("--json").stdout)["relays"]
    return [relay["name"] for relay in relays if relay["robots"]] == [f"relay-{i}"]


for i, servers in enumerate([4, 2]):
    nft("table inet cut { chain out { type filter hook output priority 0; "
        f"meta skgid {1000 + i} udp dport {site.addresses[1 - i].split(':')[1]} drop; }}; }}")
    for _ in range(servers):
        add_server(i)
robot = site.robot().drives()
need(wait_for(lambda: is_at(0), 30), "the robot did not choose the larger pool")
seconds[0] = 0.9
need(wait_for(lambda: is_at(1), 30), "the robot did not leave the slow pool")
robot.drives()
seconds[0], mended = 0.1, time.monotonic()
returned = wait_for(lambda: is_at(0), 90)
finish(not returned, f"the robot is {'back' if returned else 'still away'} after "
                     f"{time.monotonic() - mended:.0f} s")
