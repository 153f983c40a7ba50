#!/usr/bin/python3
"""In the simulator, robots must leave a hub that is short of processor time, and still answers.

--control: the hub dies instead.
"""
import sys

from rig import LEASH
from script import finish

sys.path.append("bench")
import estate  # noqa: E402
from runs import audited  # noqa: E402

estate.SIZES = [1] * 20 + [2] * 15 + [4] * 10 + [8] * 2
kind = 'kind = "kill"' if "--control" in sys.argv else 'kind = "slow_cpu"\nfactor = 40'
starved = 0
for seed in (5, 6):
    scenario = estate.scenario(gpus=12, pod=10, seed=seed).replace(
        "warmup_s = 20\nduration_s = 40", "warmup_s = 14\nduration_s = 12")
    scenario += f'\n[[faults]]\nat_s = 8\ntarget = "zb-relays:0"\n{kind}\n'
    report = audited("starved-hub", [LEASH, "sim", "--jobs", "1", "--twins", "none"], scenario)
    starved += sum(report["groups"][f"{name}-r"]["wanting_s"] > 5 and place["fresh_share"] < 0.7
                   for name, place in report["places"].items())
finish(starved > 0, f"{starved} places had a fresh share under 0.7, from 6 s after the fault")
