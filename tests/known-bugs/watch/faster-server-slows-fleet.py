#!/usr/bin/env python3
"""Adding one faster server to a short pool costs the fleet metres. Two runs of real processes,
by `leash run`.

As root it runs in a network namespace of its own. It takes about 105 s.
"""
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

POOL = (
    "warmup_s = 15\nduration_s = 35\n[relays]\ncount = 1\n[[robots]]\ncount = 100\nframe_kb = 2\n"
    '[[servers]]\nname = "old"\ncount = 10\nslots = 8\nmedian_ms = 400\n'
)
EXTRA = '[[servers]]\nname = "new"\ncount = 1\n' + (
    "median_ms = 400\n" if "--control" in sys.argv else "median_ms = 100\ntail_from_ms = 130\n"
)
APART = (
    ["unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    if os.getuid() == 0
    else []
)


def run(scenario):
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "fleet.toml").write_text(scenario)
        done = subprocess.run(
            [*APART, "build/leash", "run", f"{folder}/fleet.toml", "--out", f"{folder}/out"],
            capture_output=True,
            text=True,
        )
        if done.returncode > 1 or not Path(folder, "out/report.json").exists():
            print("no verdict:", done.stderr[-500:])
            sys.exit(2)
        report = json.loads(Path(folder, "out/report.json").read_text())
    print(
        {
            key: round(report[key], 2)
            for key in ("metres", "pool_busy", "wait_max_s", "missed_ticks")
        }
    )
    return report["metres"]


before, after = run(POOL), run(POOL + EXTRA)
print(f"with the extra server the fleet drives {after / before:.0%} as far")
sys.exit(0 if after >= 0.96 * before else 1)
