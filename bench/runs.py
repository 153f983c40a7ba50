"""Runs a scenario and reads its audited report, for every script in bench/."""

import json
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[1]
LEASH = ROOT / "build/leash"
# Not under /tmp, where a sync may cost nothing, nor under build/, which is deleted freely.
FOLDERS = ROOT / "out/bench"


def audited(name: str, command: Sequence[str | Path], scenario: str) -> Any:
    """The report of `command`, such as [LEASH, "run"], on a scenario with that text.

    A run that breaks a promise or fails may never do so again, so its folder is kept and named on
    standard error. A failure, such as a node's crash, also ends the script.
    """
    FOLDERS.mkdir(parents=True, exist_ok=True)
    folder = Path(tempfile.mkdtemp(prefix=f"{name}-", dir=FOLDERS))
    (folder / "scenario.toml").write_text(scenario)
    ran = subprocess.run([*command, folder / "scenario.toml", "--out", folder / "out"], text=True,
                         stdout=subprocess.PIPE, stderr=subprocess.STDOUT, check=False)
    (folder / "output.txt").write_text(f"{' '.join(map(str, ran.args))}\n{ran.stdout}")
    report_file = folder / "out/report.json"
    if ran.returncode not in (0, 1) or "Crashed" in ran.stdout or not report_file.exists():
        raise SystemExit(f"{ran.stdout[-2000:]}{name} failed. Its records are kept in {folder}")
    report = json.loads(report_file.read_text())
    if report["broken_promises"]:
        print(*report["findings"][:3], f"{name} broke a promise. Its records are kept in {folder}",
              sep="\n", file=sys.stderr)
    else:
        shutil.rmtree(folder)
    return report
