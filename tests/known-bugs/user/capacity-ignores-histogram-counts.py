#!/usr/bin/python3
"""A histogram's rows must not count as one call each. The control lists the same calls one by
one."""
from script import CONTROL, finish
from sizing import SMALL_FLEET, capacity, share

counts = {25: 0, 50: 0, 75: 0, 100: 0, 150: 0, 250: 2, 350: 190, 450: 8}
table = ("latency_ms\n" + "".join(f"{ms}\n" * count for ms, count in counts.items()) if CONTROL else
         "latency_ms,count\n" + "".join(f"{ms},{count}\n" for ms, count in counts.items()))
answer, refusal = capacity(SMALL_FLEET, latencies=table)
if not answer:
    finish(CONTROL, refusal)
finish(
    answer["measured_latencies"] != 200
    and not any("count" in remark for remark in answer["remarks"]),
    f"{answer['measured_latencies']} of 200 calls; share {share(answer):.2f}; "
    f"needed: {(answer['expiries'][0]['needed'] or {}).get('servers')}")
