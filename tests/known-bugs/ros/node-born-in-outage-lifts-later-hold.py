#!/usr/bin/python3
"""On a subnet, a node starts while its radio is out, and latches false. The robot is then held.
The node's clock is ahead by about as long as it takes to be found. The bridge has heard no
other node of its computer.

--control   the clocks agree
"""
import subprocess

from rig import HOLD, Node, Site, WallClock, instruct, now, once, sleep
from script import CONTROL, finish, need, run
from rig import started, stop_node

# The rig has given this script a network of its own. This is a second.
started.append(holder := subprocess.Popen(["unshare", "-n", "sleep", "600"]))
sleep(1)
there = ["nsenter", "-t", str(holder.pid), "-n"]
run("ip", "link", "add", "wifi", "type", "veth", "peer", "name", "wifi", "netns", holder.pid)
for prefix, address in ([], "192.0.2.1/24"), (there, "192.0.2.2/24"):
    run(*prefix, "ip", "address", "add", address, "dev", "wifi")
    run(*prefix, "ip", "link", "set", "wifi", "up")
sleep(1.5)  # Until the link counts as running.
net, clock = {"NODE_SUBNET": "1"}, WallClock()
clock.step(0 if CONTROL else 8)
site = Site(ros='discovery = "subnet"\ndomain_id = 0\n', env=net)
stop_node(env=net), instruct(env=net)
need(site.drives(), "the robot never drove")
run(*there, "tc", "qdisc", "add", "dev", "wifi", "root", "pfifo", "limit", "0")
console = Node(env=net | clock.env, prefix=there).pub(HOLD, latched=True).say(HOLD, False)
born = now()
sleep(2)
once(HOLD, True, env=net)
need(site.rests(), "the hold was not obeyed")
sleep(max(0, born + 7.7 - now()))
run(*there, "tc", "qdisc", "del", "dev", "wifi", "root")
console.match(HOLD)
metres = site.watch(5)
finish(metres != 0, f"{metres:.2f} m after the later hold")
