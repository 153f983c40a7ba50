#!/usr/bin/python3
"""Half the robots of a short pool are cut off for 10 s. The report should say what that cost,
within a quarter or 15 m of what the same simulation drives without it.

--control: an ample pool.
"""
import json

from rig import leash
from script import CONTROL, WORK, finish, need


def report(seed, fault):
    (WORK / "s.toml").write_text(
        f"seed = {seed}\nduration_s = 80\nfaults = [{fault}]\nrobots.count = 40\n"
        f"limits.expire_after_ms = 1500\nservers.count = {40 if CONTROL else 8}\n")
    need(leash("sim", WORK / "s.toml", "--out", WORK / "out").returncode == 0, "it did not run")
    return json.loads((WORK / "out/report.json").read_text())


pairs = []
for seed in 1, 6:
    struck = report(seed, "{at_s = 50, for_s = 10, kind = 'cut', target = 'pickers:50%'}")
    lost = report(seed, "")["metres"] - struck["metres"]
    pairs.append((struck["faults"][0]["metres_lost"], lost))
finish(not all(told is not None and abs(told - true) <= max(true / 4, 15) for told, true in pairs),
       f"told and true: {pairs}")
