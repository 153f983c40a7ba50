#!/usr/bin/python3
"""A stop node is on another computer. A radio with a queue for each flow slowly builds up 2 s for
its words, and none for its answers to pings. Then the stop is pressed.

--control   all flows share the queue
"""
from radio import NET, SUBNET, Radio
from rig import STOP, Site, instruct, now, sleep, stop_node
from script import CONTROL, finish, need

radio = Radio()
radio.delays_only_data = not CONTROL
site = Site(ros=SUBNET, env=NET)
node = stop_node(env=NET, prefix=radio.there, reliable=False)
instruct(env=NET)
need(site.drives(), "the robot never drove")
for _ in range(40):
    radio.delay += 0.05
    sleep(0.15)
sleep(3)
pressed = now()
node.repeat(STOP, 10, True)
sleep(3)
late = site.metres(pressed + 1.3)
finish(late != 0, f"{late:.2f} m over 1.3 s after the press")
