#!/usr/bin/python3
"""In the simulator, 32 servers of one slot are three times as slow for 20 s. On every seed the
fleet must then drive half as far in 6 s as on the best.

--control: eight servers of four slots.
"""
from script import CONTROL
from simulated import expect_share, reports

FLEET = """warmup_s = 30
duration_s = 6
limits = {expire_after_ms = 1500}
robots = [{count = 40, trip_m = [200, 300]}]
servers = [{count = %d, slots = %d}]
faults = [{at_s = 10, for_s = 20, kind = "slow", target = "pool", factor = 3}]"""
driven = [report["metres"]
          for report in reports(FLEET % ((8, 4) if CONTROL else (32, 1)), range(1, 11), relays=2)]
expect_share(min(driven) / max(driven), 0.5, "the best seed's metres")
