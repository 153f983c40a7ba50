#!/usr/bin/python3
"""A limit on a fifth of the fleet must slow a fifth of the sample. The control gives it as a
fault."""
import json

from rig import need
from script import CONTROL, finish
from sizing import capacity, folder, leash

LIMIT = '[[faults]]\nkind = "speed_limit"' if CONTROL else '[[orders]]\nverb = "limit"'
answer, refusal = capacity(f"""duration_s = 6
warmup_s = 4
[limits]
expire_after_ms = 1500
[[robots]]
name = "pickers"
count = 160
camera_fps = 5
[[servers]]
count = 50
slots = 8
median_ms = 100
{LIMIT}
at_s = 1
to = 0.2
target = "pickers:0-31"
""", "--servers", 50, "--fresh-share", 1)
if not answer:
    finish(CONTROL or "cannot simulate" in refusal, refusal)
need(
    leash("sim", "fleet.toml", "--out", "whole", "--twins", "none").returncode == 0,
    "the simulation failed")
whole = json.loads((folder / "whole/report.json").read_text())["metres"]
told = answer["expiries"][1]["pools"][0]["metres"]
finish(
    abs(told / whole - 1) > 0.1,
    f"capacity says {told:.0f} m, and the whole fleet drives {whole:.0f}")
