#!/usr/bin/python3
"""In the simulator, six small sites that share 11 GPUs must each have a fresh share of 0.87.

--control: the cloud is as near as the zones.
"""
import sys

from rig import LEASH
from script import finish

sys.path.append("bench")
import region  # noqa: E402
from runs import audited  # noqa: E402

region.WHOLE = {30: 4, 10: 2}  # None owns GPUs, so only 11 of the 13 are made.
if "--control" in sys.argv:
    region.POOLS["cloud"] = (0.2, 4, 16)
worst = 1
for seed in range(9210, 9220):
    scenario = region.scenario(gpus=13, seed=seed).replace(
        "warmup_s = 20\nduration_s = 60", "warmup_s = 10\nduration_s = 30")
    places = audited("small-sites", [LEASH, "sim", "--jobs", "1"], scenario)["places"]
    worst = min(worst, *(place["fresh_share"] for place in places.values()))
finish(worst < 0.87, f"the worst site had a fresh share of {worst:.2f}, where 0.87 is needed")
