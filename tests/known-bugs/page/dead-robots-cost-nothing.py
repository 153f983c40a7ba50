#!/usr/bin/python3
"""A report charges a fault that kills robots about what the same fleet lost against a run
without it.

--control fills their disks instead, which stops them for as long.
"""
import json
import subprocess
import sys
import tempfile
from pathlib import Path

FLEET = """warmup_s = 5
duration_s = 45
limits = { expire_after_ms = 1500 }
relays = { count = 2 }
robots = [{ count = 10, frame_kb = 2, trip_m = [20, 40] }]
servers = [{ count = 4, slots = 4, median_ms = 100, tail_share = 0 }]
"""
KIND = "disk_full" if "--control" in sys.argv else "kill"
FAULT = f'faults = [{{ at_s = 25, for_s = 15, kind = "{KIND}", target = "pickers" }}]\n'


def report(scenario):
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "fleet.toml").write_text(scenario)
        done = subprocess.run(
            ["build/leash", "run", f"{folder}/fleet.toml", "--out", f"{folder}/out"],
            capture_output=True,
        )
        if done.returncode:
            print(f"no verdict: leash run exited with {done.returncode}")
            sys.exit(2)
        return json.loads(Path(folder, "out/report.json").read_text())


sound, struck = report(FLEET), report(FLEET + FAULT)
lost, said = sound["metres"] - struck["metres"], struck["faults"][0]["metres_lost"]
print(f"the report says {said} m, and the fleet drove {lost:.0f} m less")
sys.exit(0 if said is not None and abs(said - lost) < 0.25 * lost else 1)
