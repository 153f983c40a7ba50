#!/usr/bin/python3
"""A fault's reported cost is compared with the metres of the same simulation without it, for 8
seeds.

--control: an ample pool.
"""
import json

from rig import CONTROL, WORK, finish, leash, need


def report(seed, fault):
    (WORK / "s.toml").write_text(
        f"seed = {seed}\nwarmup_s = 10\nduration_s = 80\n[[robots]]\ncount = 40\n"
        f"[limits]\nexpire_after_ms = 1500\n[[servers]]\ncount = {40 if CONTROL else 8}\n{fault}"
    )
    need(
        leash("sim", WORK / "s.toml", "--out", WORK / "out").returncode == 0,
        "the simulation failed",
    )
    return json.loads((WORK / "out/report.json").read_text())


pairs = []
for seed in range(1, 9):
    struck = report(
        seed, '[[faults]]\nat_s = 50\nfor_s = 10\nkind = "cut"\ntarget = "pickers:50%"\n'
    )
    pairs.append(
        (
            round(struck["faults"][0]["metres_lost"]),
            round(report(seed, "")["metres"] - struck["metres"]),
        )
    )
print("told and true:", pairs)
worst = max(pairs, key=lambda pair: abs(pair[0] - pair[1]))
finish(
    abs(worst[0] - worst[1]) <= max(0.25 * worst[1], 15),
    f"the worst said {worst[0]} m of a true {worst[1]} m",
)
