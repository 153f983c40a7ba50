#!/usr/bin/python3
"""Two robots run with one key. Each is in a hall that reaches only one of the two relays."""
import time

from rig import Robot, isolate, metrics, nft, other_computer, run
from script import CONTROL, finish
from watching import model, start_site_of, status

isolate()
run("ip", "address", "add", "10.200.9.1", "dev", "lo")
site = start_site_of(relays=2, host="10.200.9.1")
site.server(model().url, slots=4)
halls = []
for i, address in enumerate(site.addresses):
    halls.append(other_computer(site, f"hall{i}", f"10.200.{i}"))
    run(*halls[i], "ip", "route", "add", "10.200.9.1", "via", f"10.200.{i}.1")
    if not CONTROL:
        nft(f"table inet hall{i} {{ chain in {{ type filter hook input priority 0; "
            f"iifname hall{i} udp dport {address.partition(':')[2]} drop; }}; }}")
first = site.robot(prefix=halls[0]).drives()
site.write("twin.toml",
           (site.folder / "robot-1.toml").read_text().replace("robot-1.log", "twin.log"))
Robot(site, "twin", 2, "go", "", halls[1]).drives()
time.sleep(10)
looks = [time.sleep(1) or status(site) for _ in range(10)]
first.drives()
named = sum("key_doubled" in said["causes"] for said in looks)
series = sum("key_doubled" in name for relay in site.addresses for name in metrics(relay))
finish(named < 5, f"both drive; key_doubled in {named} of 10 looks and {series} metrics; exit "
                  f"{looks[-1]['exit']}: {looks[-1]['words']}")
