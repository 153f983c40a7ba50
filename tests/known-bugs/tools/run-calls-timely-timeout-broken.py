#!/usr/bin/python3
"""`leash run` must not call P3 broken because a timeout base got a command a moment late.

It rests on a race, so it plays up to four fleets. --control: no freezes.
"""
import re
import subprocess
import tempfile
from pathlib import Path

from rig import LEASH, need
from script import CONTROL, finish

FLEET = """
warmup_s = 1
duration_s = 45
servers = [{count = 12, slots = 8, median_ms = 100}]
limits = {base_timeout_ms = 40, expire_after_ms = 1500}
robots = [{count = 80, base = "timeout", frame_kb = 1, camera_fps = 5}]
""" + """
faults = [{at_s = 1, for_s = 0.002, every_s = 0.02003, kind = "pause", target = "pickers"}]
""" * (not CONTROL)

for _ in range(1 if CONTROL else 4):
    with tempfile.TemporaryDirectory(prefix="leash-held-") as folder:
        file, out = Path(folder, "fleet.toml"), Path(folder, "out")
        file.write_text(FLEET)
        done = subprocess.run([LEASH, "run", file, "--out", out], capture_output=True, text=True)
        need((out / "report.json").exists(), done.stderr[-500:])
        report = (out / "report.json").read_text()
    held = re.findall(r"may keep to this command for ([\d.]+) ms", report)
    # The promises allow 12 ms for a command to reach such a base.
    if false := [ms for ms in held if float(ms) < 52]:
        break
finish(false, f"P3 is called broken for commands that a 40 ms base kept for {false[:5]} ms")
