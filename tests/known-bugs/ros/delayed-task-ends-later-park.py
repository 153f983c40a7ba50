#!/usr/bin/python3
"""A console sends one task while its radio is out. Then a person at the robot parks it. The
radio returns. The older task must not end the later park. It needs tc.

--control   the console sends the same words on leash/instruction
"""

from rig import (
    CONTROL,
    INSTRUCTION,
    Node,
    Site,
    TASK,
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
topic = INSTRUCTION if CONTROL else TASK
console = Node(env=net, prefix=there).pub(topic).match(topic)
need(site.drives(), "the robot never drove")
run(*there, "tc", "qdisc", "add", "dev", "wifi", "root", "pfifo", "limit", "0")
console.say(topic, "go to aisle 9" if CONTROL else {"id": "9", "instruction": "go to aisle 9"})
sent = now()
sleep(2)
parked = now()
once(INSTRUCTION, "", env=net)
need(site.rests(), "the park was not obeyed")
run(*there, "tc", "qdisc", "del", "dev", "wifi", "root")
back = now()
metres = site.watch(8)
print(site.said()[-500:])
finish(
    metres == 0,
    (
        f"{metres:.2f} m in 8 s on {set(p for t, p in site.calls if t > back)}, sent"
        f" {parked - sent:.1f} s before the park"
    ),
)
