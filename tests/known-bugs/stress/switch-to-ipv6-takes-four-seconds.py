#!/usr/bin/python3
"""A robot that must switch between IPv4 and IPv6 dials again within 1.3 s."""
import time

from rig import LEASH, Kserve, Site, free_port, isolate, now, other_computer, run, slow, steady
from script import CONTROL, finish

isolate(mounts=True)
site, port = Site(relays=0), free_port()
try:
    run("mount", "--bind", site.write("hosts", "10.200.0.1 relay.test\nfd00::1 relay.test\n"),
        "/etc/hosts")
    there = other_computer(site)
    for prefix, host in ([], 1), (there, 2):
        run(*prefix, "ip", "address", "add", f"fd00::{host}/64", "dev", "wifi", "nodad")
    site.write("relay.toml",
               f'name = "relay"\nkeyring = "keyring.toml"\naddress = "relay.test:{port}"')
    site.spawn("relay", LEASH, "relay", "relay.toml")
    site.dialled = [f"127.0.0.1:{port}"]
    site.server(Kserve(slow(0.05, steady(0.5))).url, slots=4)
    robot = site.robot(prefix=there, relays=[f"relay.test:{port}"]).drives(1)
    gaps = []
    for address, *flags in [["10.200.0.2/24"], ["fd00::2/64", "nodad"]] * 2:
        lost = now()
        run(*there, "ip", "address", "del", address, "dev", "wifi")
        time.sleep(0 if CONTROL else 6)
        run(*there, "ip", "address", "add", address, "dev", "wifi", *flags)
        time.sleep(1)
        times = [lost, *(answer[0] for answer in robot.events("answer", lost)), now()]
        gaps.append(round(max(later - sooner for sooner, later in zip(times, times[1:])), 1))
    finish(max(gaps) > 3, f"after each loss of an address, the robot had no plan for {gaps} s")
finally:
    run("umount", "/etc/hosts")
    site.close()
