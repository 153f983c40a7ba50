#!/usr/bin/python3
"""In the simulator, a fifth GPU whose plans break the limits must not make a pod's robots jolt.

--control: that GPU is dead instead.
"""
from script import CONTROL, finish
from simulated import reports

SCENARIO = f"""
warmup_s = 10
duration_s = 15
robots = [{{count = 36, frame_kb = 2, trip_m = [99], camera_ms = 40}}]
faults = [{{kind = "{'kill' if CONTROL else 'wrong_plans'}", target = "pool:4", at_s = 0}}]
[[servers]]
count = 5
pod = 5
batch_curve = [42.3, 56.0, 66.1, 79.3, 87.2]
median_ms = 42.3
tail_share = 0
"""
jolts = max(report["jolts_per_m"] for report in reports(SCENARIO, (1, 2)))
finish(jolts > 0.1, f"{jolts:.2f} jolts a metre, where 0.1 are allowed")
