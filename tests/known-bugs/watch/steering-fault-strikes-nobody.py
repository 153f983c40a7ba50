#!/usr/bin/python3
"""The steering relay drains, and its robots move at once. 60 ms later a kill aims at their new
relay.

That is tried at four phases of the lab's counts.  --control: 1.5 s later.
"""
import csv

import json

from rig import CONTROL, WORK, finish, leash, need

gap, astray = 1.5 if CONTROL else 0.06, []
for at in 3, 3.025, 3.05, 3.075:
    (WORK / "s.toml").write_text(
        "warmup_s = 0\nduration_s = 5\n[relays]\ncount = 3\n[[robots]]\ncount ="
        f" 3\n[[servers]]\ncount = 12\nmedian_ms = 100\n[[faults]]\nat_s = {at}\nkind ="
        f' "drain"\ntarget = "relays:steering"\n[[faults]]\nat_s = {at + gap}\nkind ='
        ' "kill"\ntarget = "relays:steering"\n'
    )
    need(
        leash("run", WORK / "s.toml", "--out", WORK / "out").returncode in (0, 1),
        "the run could not be judged",
    )
    leash("export", WORK / "out", "--csv", WORK / "csv")
    struck = [
        [row["node"] for row in csv.DictReader(open(WORK / "csv/faults.csv")) if row["fault"] == i]
        for i in "01"
    ]
    report = json.loads((WORK / "out/report.json").read_text())
    robots = report["failovers"][-1]["robots"]
    print(f"the drain struck {struck[0]}, and the kill {struck[1]}, which had {robots} of 3 robots")
    astray.append(robots == 0)
finish(not any(astray), f"{sum(astray)} of 4 kills struck no relay that had robots")
