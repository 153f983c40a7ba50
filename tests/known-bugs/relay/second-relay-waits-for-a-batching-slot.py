#!/usr/bin/python3
"""In the simulator, two relays share one server with two batching slots. Each has ten robots that
cannot reach the other, and one group starts late. No robot may wait over 15 s for a metre.

--control: every robot reaches both relays.
"""
from script import CONTROL, finish
from simulated import reports

FLEET = """duration_s = 40
robots = [{name = "a", count = 10, frame_kb = 1},
          {name = "b", count = 10, frame_kb = 1, start_at_s = 12}]
servers = [{count = 1, slots = 2, median_ms = 72, batch = 16, sigma = 0.08, tail_share = 0}]
"""
CUTS = """faults = [{at_s = 0, kind = "cut", target = "a", from = "relays:0"},
          {at_s = 0, kind = "cut", target = "b", from = "relays:1"}]"""

worst = max(report["wait_max_s"]
            for report in reports(FLEET + ("" if CONTROL else CUTS), range(1, 12), relays=2))
finish(worst > 15, f"the longest wait was {worst:.1f} s, where 15 is allowed")
