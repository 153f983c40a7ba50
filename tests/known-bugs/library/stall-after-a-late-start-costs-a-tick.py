#!/usr/bin/python3
"""In the simulator, a stall of 12 ms or less must cost no tick, even soon after a freeze.

--control: stalls, but no freezes.
"""
import json
import subprocess
import tempfile
from pathlib import Path

from rig import LEASH
from script import CONTROL, finish

FLEET = f"""
seed = 1
warmup_s = 1
duration_s = 30
servers = [{{count = 8, slots = 12, median_ms = 300}}]
[[robots]]
count = 10
base = "timeout"
trip_m = [2, 9]
chain = true
frame_kb = 1
camera_ms = 0
[robots.limits]
max_speed = 1.03
brake = 10.3
max_turn_rate = 1.25
turn_brake = 5.967
max_accel = 6
base_timeout_ms = 90
[[faults]]
kind = "pause"
target = "pickers"
at_s = 2
at_step = "sending"
share = 0.3
hold_ms = {8 if CONTROL else 40}
"""

with tempfile.TemporaryDirectory(prefix="leash-stall-") as folder:
    file, out = Path(folder, "fleet.toml"), Path(folder, "out")
    file.write_text(FLEET)
    subprocess.run([LEASH, "sim", file, "--out", out, "--twins", "none"])
    broken = json.loads((out / "report.json").read_text())["promises"]["bounded"]["broken"]
finish(broken, f"the audit finds P4 broken {broken} times")
