#!/usr/bin/python3
"""A stop node is on another computer. Within a second the bridge's pings begin to be lost, the
radio's queue grows, and the node's clock steps forward. Then the stop is pressed.

--control   the clock does not step
"""
from radio import NET, SUBNET, Radio
from rig import STOP, Site, WallClock, instruct, now, sleep, stop_node
from script import CONTROL, finish, need

radio, clock = Radio(), WallClock()
site = Site(ros=SUBNET, env=NET)
node = stop_node(env=NET | clock.env, prefix=radio.there)
instruct(env=NET)
need(site.drives(speed=0.5), "the robot never drove")
radio.deaf = True
for radio.delay in 0.25, 0.5, 0.75, 1, 1.25, 1.5:
    if radio.delay in (0.5, 0.75) and not CONTROL:
        clock.step(0.5)
    sleep(0.1)
node.repeat(STOP, 10, True)
pressed = now()
sleep(3)
took = max(time for time, speed, *_ in site.commands() if speed >= 0.5) - pressed
finish(took > 1, f"the robot kept its speed for {took:.2f} s after the press")
