#!/usr/bin/python3
"""A console's radio stalls for 6.5 s: it queues packets, and then sends them. The console said
false on leash/hold at the start. A second later a node on the robot holds it. The older false
must not lift that hold. It needs tc.

--release   the console releases `stop`, and a person stops the robot by hand (a race on Cyclone;
add --fast)
--control   the stall lasts 4 s
"""
import sys

from rig import (
    CONTROL,
    HOLD,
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

ON_HOLD = "--release" not in sys.argv
there, net = other_computer(), {"NODE_SUBNET": "1"}
site = Site(ros='discovery = "subnet"\ndomain_id = 0\n', env=net)
stop_node(env=net), instruct(env=net)
topic = HOLD if ON_HOLD else RELEASE
console = Node(env=net, prefix=there).pub(topic).match(topic)
need(site.drives(), "the robot never drove")
person = Node(env=net).pub(HOLD if ON_HOLD else STOP, latched=True) if ON_HOLD else None
tbf = [
    *there,
    "tc",
    "qdisc",
    "replace",
    "dev",
    "wifi",
    "root",
    "tbf",
    "burst",
    "1600",
    "limit",
    "1000000",
    "rate",
]


def fill():  # Other traffic, to the robot's end of the link. It also wakes the queue.
    run(
        *there,
        sys.executable,
        "-c",
        (
            "import socket\ns=socket.socket(type=socket.SOCK_DGRAM)\nfor _ in range(3):"
            " s.sendto(bytes(1400),('192.0.2.1',17009))"
        ),
    )


run(*tbf, "80bit")
fill()
console.say(topic, False if ON_HOLD else "stop")
sent = now()
sleep(1)
stopped = now()
person.say(HOLD, True) if ON_HOLD else once(STOP, True, env=net)
need(site.rests(), "the stop was not obeyed")
sleep(max(0, sent + (4 if CONTROL else 6.5) - now()))
need(not CONTROL or now() < sent + 4.7, "the control's stall was too long")
run(*tbf, "100mbit")
fill()
back = now()
metres = site.watch(8)
print(site.said()[-500:])
finish(
    metres == 0,
    (
        f"{metres:.2f} m in 8 s; the console's only message was sent {stopped - sent:.1f} s before"
        f" the stop, and queued for {back - sent:.1f} s; saved {site.saved()}"
    ),
)
