#!/usr/bin/python3
"""One of two busy hubs stalls for 25 ms in each 70, and some of its robots never move.
In the control the hubs have time to spare."""
from script import CONTROL, finish
from simulated import reports

places = ", ".join(f'{{name = "c{i}", relays = 0, line_mbit_s = 10}}' for i in range(30))
paths = ", ".join(f'{{between = ["c{i}", "zone"], round_trip_ms = 30}}' for i in range(30))
robots = ", ".join(f'{{name = "r{i}", place = "c{i}", count = 2, camera_ms = 90, trip_m = [99]}}'
                   for i in range(30))
scenario = f"""
warmup_s = 10
duration_s = 25
places = [{{name = "zone", relays = 2}}, {places}]
paths = [{paths}]
robots = [{robots}]
[[servers]]
place = "zone"
count = 16
pod = 8
median_ms = 42
batch_curve = [42, 56, 66, 79, 87]
tail_share = 0
[[faults]]
at_s = 0
kind = "slow_cpu"
factor = {1 if CONTROL else 11}
target = "zone-relays"
[[faults]]
at_s = 6
kind = "pause"
for_s = 0.025
every_s = 0.07
target = "zone-relays:1"
"""
wait = max(report["wait_max_s"] for report in reports(scenario, (1, 2)))
finish(wait > 15, f"a robot took {wait:.0f} s for a metre, in a run of 25 s")
