#!/usr/bin/python3
"""A robot reaches a broker that is up at the second address of its name."""
from floor import Broker, Manager
from rig import isolate, nft, now, run
from script import CONTROL, finish, start_site

PATIENCE_S = 25
isolate(mounts=True)
site = start_site()
run("mount", "--bind", site.write("hosts", "127.0.0.2 broker.test\n127.0.0.3 broker.test\n"),
    "/etc/hosts")
run("mount", "--bind", site.write("nsswitch", "hosts: files\npasswd: files\ngroup: files\n"),
    "/etc/nsswitch.conf")
manager = Manager(site, broker=Broker(site, more="listener 1883 127.0.0.3\n"))
if not CONTROL:  # That computer is off. Otherwise it refuses the dial.
    nft("table ip off { chain in { type filter hook input priority 0; ip daddr 127.0.0.2 drop; }; }"
        )
began = now()
robot = site.robot(task="", prefix=["env", "RESOLV_MULTI=on"],
                   rest=manager.table(broker="mqtt://broker.test"))
online = manager.sees(seconds=PATIENCE_S)
warned = "no connection to" in robot.said()
finish(not online, f"online after {now() - began:.1f} s" if online else
       f"not online after {PATIENCE_S} s, with {'a' if warned else 'no'} warning on the console")
