#!/usr/bin/python3
"""A table of calls names each one's GPU. The slowest come last, and are called P100 and P40."""
import json

from script import CONTROL, finish
from watching import FLEET, start_site_of

site = start_site_of(relays=0)
site.write("fleet.toml", "warmup_s = 5\nduration_s = 30\n" + FLEET)
old, older = ("V100", "K80") if CONTROL else ("P100", "P40")
site.write("calls.csv", "gpu,latency_ms\n" + "A100,150\nH100,140\n" * 2 +
           f"{old},380\n{old},390\n{older},440\n{older},450\n")
done = site.leash("capacity", "fleet.toml", "--latencies", "calls.csv", "--json")
if done.returncode == 2:
    finish(False, done.stderr.strip())
answer = json.loads(done.stdout)
finish(
    answer["measured_latencies"] < 8,
    f"{answer['measured_latencies']} of 8 calls were used; 90% needs "
    f"{(answer['expiries'][0]['needed'] or {}).get('servers')} servers; {answer['remarks'][0][:60]}"
)
