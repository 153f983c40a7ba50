#!/usr/bin/python3
"""Of two columns of times, the network's must not silently stand for the model's. The control names
the column."""
from script import CONTROL, finish
from sizing import SMALL_FLEET, capacity, share

table = "inference_ms,network_latency_ms\n" + "".join(f"{330 + i}.5,3.{i % 10}\n"
                                                      for i in range(40))
answer, refusal = capacity(SMALL_FLEET, *(["--column", "inference_ms"] * CONTROL), latencies=table)
if not answer:
    finish(CONTROL or "--column" not in refusal, refusal)
named = any("network_latency_ms" in remark for remark in answer["remarks"])
finish(share(answer) > 0.5 and not named,
       f"2 servers of 350 ms give 4 robots a share of {share(answer):.2f}; "
       f"needed: {(answer['expiries'][0]['needed'] or {}).get('servers')}")
