#!/usr/bin/python3
"""In the simulator, sites that share a 350 ms model must drive as far on pods as on lone GPUs.

--control: their plans last for 1,200 ms.
"""
import sys

from rig import LEASH
from script import CONTROL, finish

sys.path.append("bench")
from runs import audited  # noqa: E402

SITES = "".join(f"""
[[places]]
name = "site-{site}"
[[paths]]
between = ["site-{site}", "zone"]
round_trip_ms = 4
[[robots]]
name = "robots-{site}"
place = "site-{site}"
count = 10
""" for site in range(12))


def metres(pod: int) -> float:
    return audited("slow-pods", [LEASH, "sim", "--jobs", "1"], f"""
duration_s = 30
limits.expire_after_ms = {1200 if CONTROL else 500}
servers = [{{place = "zone", count = 50, pod = {pod}}}]
[[places]]
name = "zone"
relays = 0
{SITES}""")["metres"]


share = metres(10) / metres(1)
finish(share < 0.9, f"{share:.2f} of the lone GPUs' metres, where 0.9 is needed")
