#!/usr/bin/python3
"""A node latches a hold. While the bridge is down, its wall clock steps back 10 s, and the node
lifts its hold.

--control   no step
"""

from rig import CONTROL, HOLD, Node, Site, WallClock, finish, instruct, need, sleep, stop_node

clock = WallClock()
site = Site()
stop_node(), instruct()
traffic = Node(env=clock.env).pub(HOLD, latched=True, depth=1).match(HOLD)
need(site.drives(), "the robot never drove")
traffic.say(HOLD, True)
need(site.rests(), "the hold was not obeyed")
site.stop_bridge()
clock.step(0 if CONTROL else -10)
traffic.say(HOLD, False)
sleep(0.3)
site.start_bridge()
drove = site.drives(25)
finish(
    drove,
    (
        "it drove"
        if drove
        else (
            "the robot stood for 25 s, though the only publisher's last word is false:"
            f" {site.said().splitlines()[-3:]}"
        )
    ),
)
