#!/usr/bin/python3
"""A console repeats true on leash/hold at 10 Hz. Its radio goes out, and it changes to false.
Then a person at the robot holds it. The bridge restarts, and 7 s later the radio returns. The
console's older word must not lift the later hold. It needs tc.

--control   the bridge does not restart
"""

from rig import (
    CONTROL,
    HOLD,
    Node,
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
console = Node(env=net, prefix=there).pub(HOLD).match(HOLD)
need(site.drives(), "the robot never drove")
console.repeat(HOLD, 10, True)
sleep(3)
need(site.rests(), "the console's hold was not obeyed")
run(*there, "tc", "qdisc", "add", "dev", "wifi", "root", "pfifo", "limit", "0")
console.repeat(HOLD, 10, False)
sent = now()
sleep(2)
held = now()
once(HOLD, True, env=net)
if not CONTROL:
    site.stop_bridge()
    site.start_bridge()
need(site.watch(7) == 0, "it moved before the radio returned")
run(*there, "tc", "qdisc", "del", "dev", "wifi", "root")
metres = site.watch(14)
print(site.said()[-500:])
finish(
    metres == 0,
    f"{metres:.2f} m in 14 s; the console changed to false {held - sent:.1f} s before the hold",
)
