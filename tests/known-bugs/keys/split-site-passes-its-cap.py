#!/usr/bin/python3
"""A site with --max-slots 2 has two relays that cannot hear each other, and each robot reaches only
one. The site must keep at most 2 shared slots. In the control the relays hear each other."""
import json
import time

from regions import Region, model
from rig import isolate, nft
from script import CONTROL, finish

isolate()
region = Region("york", relays=2)
york = region["york"]
a, b = (address.split(":")[1] for address in york.addresses)
region.keys("site", "region/york.toml", "--max-slots", 2)
region.install("york")
if not CONTROL:
    nft("table inet cut { chain in { type filter hook input priority 0; "
        f"udp sport {{ {a}, {b} }} udp dport {{ {a}, {b} }} drop; }}; }}")
region.keys("issue", "region", "zone", "--role", "pool")
url = model(0.25).url
for pod in "abcd":
    region.server(pod, url, key="zone")
time.sleep(5)
robots = [york.robot(relays=[york.addresses[i % 2]]) for i in range(4)]
time.sleep(8)
borrowed = []
for _ in range(10):
    time.sleep(1)
    status = json.loads(york.status("--json").stdout)
    borrowed.append(sum(pool["lent_slots"] for pool in status["pools"]))
finish(
    min(borrowed) > 2,
    f"with a cap of 2, the site kept {min(borrowed)} to {max(borrowed)} slots for 10 s")
