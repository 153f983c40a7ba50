#!/usr/bin/python3
"""A console's radio is out when it starts a release, which is left running at 10 Hz. Then a
person at the robot stops it by hand. The radio returns. The release, begun before the stop, must
not lift it. It needs tc.

--slow      1 Hz, the default of ros2 topic pub
--control   the radio is not out
"""
import sys

from rig import (
    CONTROL,
    Node,
    RELEASE,
    STOP,
    Site,
    finish,
    instruct,
    need,
    now,
    once,
    other_computer,
    run,
    sleep,
    stop_node,
)

there, net = other_computer(), {"NODE_SUBNET": "1"}
site = Site(ros='discovery = "subnet"\ndomain_id = 0\n', env=net)
stop_node(env=net), instruct(env=net)
console = Node(env=net, prefix=there).pub(RELEASE).match(RELEASE)
need(site.drives(), "the robot never drove")
if not CONTROL:
    run(*there, "tc", "qdisc", "add", "dev", "wifi", "root", "pfifo", "limit", "0")
console.repeat(RELEASE, 1 if "--slow" in sys.argv else 10, "stop")
sent = now()
sleep(2)
stopped = now()
once(STOP, True, env=net)
need(site.rests() and site.saved(), "the stop by hand was not obeyed and saved")
if not CONTROL:
    run(*there, "tc", "qdisc", "del", "dev", "wifi", "root")
metres = site.watch(8)
print(site.said()[-500:])
finish(
    metres == 0,
    (
        f"{metres:.2f} m in 8 s; the release began {stopped - sent:.1f} s before the stop; saved"
        f" {site.saved()}"
    ),
)
