#!/usr/bin/python3
"""A stop node with default QoS (reliable, volatile) and a 1 s lease speaks only at changes. The
bridge is paused for 2 s.

--node      the node is paused, and not the bridge
--control   no pause
"""
import signal
import sys

from rig import Node, STOP, Site, instruct, sleep
from script import CONTROL, finish, need

site = Site()
instruct()
node = Node().pub(STOP, lease_ms=1000).match(STOP).say(STOP, False)
need(site.drives(), "the robot never drove")
victim = node.process if "--node" in sys.argv else site.bridge
for tries in 1, 2, 3:
    if not CONTROL:
        victim.send_signal(signal.SIGSTOP), sleep(2), victim.send_signal(signal.SIGCONT)
    sleep(1)
    if not site.drives(20):
        finish(
            not False,
            (
                f"the robot stood for 21 s after pause {tries}:"
                f" {[l for l in site.said().splitlines() if 'held by' in l][-1:]}"
            ),
        )
finish(not True, "the robot drove again 3 times of 3")
