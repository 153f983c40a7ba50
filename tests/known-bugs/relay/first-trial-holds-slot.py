#!/usr/bin/python3
"""In the simulator, a fifth of the calls of a one-slot model are very slow. Trials of its batches
must add at most 2 s to a robot's longest wait.

--control: its batches are too small for trials.
"""
from script import CONTROL, finish
from simulated import reports

FLEET = """duration_s = 20
warmup_s = 3
robots = {count = 1, trip_m = [500, 500]}
[servers]
count = 1
median_ms = 60
tail_share = 0.2
cancel_step_ms = 30
batch_cost = 1
batch = """


def longest_wait_s(batch):
    return max(report["wait_max_s"] for report in reports(f"{FLEET}{batch}", range(1, 9)))


added_s = longest_wait_s(2 if CONTROL else 8) - longest_wait_s(1)
finish(added_s > 2, f"trials added {added_s:.1f} s to the longest wait")
