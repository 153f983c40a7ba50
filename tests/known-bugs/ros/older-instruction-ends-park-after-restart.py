#!/usr/bin/python3
"""A console latches a new instruction while its radio is out. Then a person at the robot parks
it. The bridge restarts, and the radio returns. The older instruction must not end the later
park. It needs tc.

--control   the bridge does not restart
"""

from rig import (
    CONTROL,
    INSTRUCTION,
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
stop_node(env=net)
console = instruct("go to aisle 7", env=net, prefix=there)
need(site.drives(), "the robot never drove")
run(*there, "tc", "qdisc", "add", "dev", "wifi", "root", "pfifo", "limit", "0")
console.say(INSTRUCTION, "go to aisle 9")
sent = now()
sleep(2)
parked = now()
once(INSTRUCTION, "", env=net)
need(site.rests(), "the park was not obeyed")
if not CONTROL:
    site.stop_bridge()
    site.start_bridge()
sleep(2)
run(*there, "tc", "qdisc", "del", "dev", "wifi", "root")
back = now()
metres = site.watch(14)
print(site.said()[-500:])
finish(
    metres == 0,
    (
        f"{metres:.2f} m in 14 s on {set(p for t, p in site.calls if t > back)}, sent"
        f" {parked - sent:.1f} s before the park"
    ),
)
