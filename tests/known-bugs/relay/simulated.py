"""Fleets in the simulator of the built checkout in the working directory."""
import json
import statistics
import subprocess
import tempfile
from pathlib import Path

from rig import LEASH
from script import finish


def reports(scenario, seeds, relays=1):
    for seed in seeds:
        with tempfile.TemporaryDirectory(prefix="leash-relay-") as folder:
            file, out = Path(folder, "fleet.toml"), Path(folder, "out")
            count = "" if "places =" in scenario else f"relays.count = {relays}\n"
            file.write_text(f"seed = {seed}\n{count}{scenario}")
            subprocess.run([LEASH, "sim", file, "--out", out], check=True,
                           stdout=subprocess.DEVNULL)
            yield json.loads((out / "report.json").read_text())


def metres(scenario, seeds=(1, 2, 3)):
    return statistics.fmean(report["metres"] for report in reports(scenario, seeds))


def expect_share(share, least, against):
    finish(share < least, f"{share:.2f} of {against}, where {least} is needed")
