#!/usr/bin/python3
"""An answer that says a call takes 300 ms must be for such calls. In the control, the latencies
agree with the curve."""
from rig import need
from script import CONTROL, finish
from sizing import SMALL_FLEET, capacity, share

table = "latency_ms\n" + "".join(f"{(290 if CONTROL else 70) + i}\n" for i in range(20))
answer, refusal = capacity(SMALL_FLEET, "--curve", "1=300,2=560", latencies=table)
if not answer:
    finish(CONTROL, refusal)
need(answer["curve_ms"], "no curve")
finish(
    answer["curve_ms"][0] == 300 and share(answer) > 0.6
    and not any("curve" in one for one in answer["remarks"]),
    f"it states {answer['curve_ms'][0]:.0f} ms a call, and a share of {share(answer):.2f}; "
    f"needed: {(answer['expiries'][0]['needed'] or {}).get('servers')}")
