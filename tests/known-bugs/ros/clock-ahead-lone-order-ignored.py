#!/usr/bin/python3
"""On a subnet, a console whose clock is 2 s ahead has run since before the bridge's start. Somebody
holds the robot and exits. Seconds later the console says false, once.

--control   the clocks agree
"""

from rig import CONTROL, HOLD, Node, Site, WallClock, finish, instruct, need, once, run, sleep
from rig import stop_node

# The rig has given this script a network of its own.
run("ip", "link", "add", "wifi", "type", "veth", "peer", "name", "air")
run("ip", "address", "add", "192.0.2.1/24", "dev", "wifi")
for link in "wifi", "air":
    run("ip", "link", "set", link, "up")
sleep(1.5)  # Until the link counts as running.
net, clock = {"NODE_SUBNET": "1"}, WallClock()
clock.step(0 if CONTROL else 2)
console = Node(env=net | clock.env).pub(HOLD)
sleep(3)
site = Site(ros='discovery = "subnet"\ndomain_id = 0\n', env=net)
stop_node(env=net), instruct(env=net)
console.match(HOLD)
need(site.drives(), "the robot never drove")
once(HOLD, True, env=net)
need(site.rests(), "the hold was not obeyed")
sleep(3)
console.say(HOLD, False)
drove = site.drives(10)
finish(drove, "it drove" if drove else "the robot stood for 10 s after its hold was lifted")
