#!/usr/bin/python3
"""`leash run` has no real-time priority, and 80 robots on one core. The audit must not count
the ticks that the host delayed against P4.

--control: it has the priority.
"""
import os
import re
import subprocess
import tempfile
from pathlib import Path

from rig import LEASH, need
from script import CONTROL, finish

FLEET = """
warmup_s = 1
duration_s = 5
servers = [{count = 2, slots = 8, median_ms = 100}]
robots = [{count = 80, frame_kb = 1, camera_fps = 5}]
"""
ORDINARY = ["prlimit", "--rtprio=0", "setpriv", "--bounding-set=-sys_nice"]

need(os.geteuid() == 0, "it needs root")
os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
with tempfile.TemporaryDirectory(prefix="leash-busy-") as folder:
    file, out = Path(folder, "fleet.toml"), Path(folder, "out")
    file.write_text(FLEET)
    done = subprocess.run([*ORDINARY * (not CONTROL), LEASH, "run", file, "--out", out],
                          capture_output=True, text=True)
    need((out / "report.json").exists(), done.stderr[-500:])
blamed = re.findall(r"tick \d+ (?:ran over 20 ms late|was skipped|came too late)", done.stdout)
finish(blamed, f"P4 is called broken for {blamed[:3]}")
