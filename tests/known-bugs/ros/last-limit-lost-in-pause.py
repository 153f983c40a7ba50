#!/usr/bin/python3
"""The bridge is paused until images have filled its socket. A best-effort node then lowers the
speed limit, and exits.

--control   the node does so after the pause
"""
import signal

from rig import LIMIT, Node, Site, instruct, now, sleep, stop_node
from script import CONTROL, finish, need

site = Site()
stop_node(), instruct()
node = Node().pub(LIMIT, reliable=False).match(LIMIT).say(LIMIT, 0.4)
need(site.drives(), "the robot never drove")
site.bridge.send_signal(signal.SIGSTOP)
sleep(7)
if CONTROL:
    site.bridge.send_signal(signal.SIGCONT)
    sleep(1)
node.say(LIMIT, 0.1)
sleep(0.3)
node.exit()
site.bridge.send_signal(signal.SIGCONT)
start = now()
sleep(12)
speed = site.top_speed(start + 4)
finish(speed > 0.11, f"{speed:.2f} m/s under a limit of 0.1")
