"""Runs a scenario and reads its audited report, for every script in bench/."""

import json
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[1]
LEASH = ROOT / "build/leash"
# Not under /tmp, where a sync may cost nothing, nor under build/, which is deleted freely.
FOLDERS = ROOT / "out/bench"


class UnknownKey(SystemExit):
    """The program does not know a key of the scenario, or a kind of fault."""

    def __init__(self, said: str, folder: Path) -> None:
        super().__init__(said)
        self.folder = folder


def to_toml(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {to_toml(item)}" for key, item in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(to_toml, value)) + "]"
    return json.dumps(value)


def varied(name: str, **changes: Any) -> str:
    """The text of scenarios/NAME.toml with other values.

    A dict sets keys in a table, or in every group of robots or servers. All else replaces.
    """
    keys = tomllib.loads((ROOT / f"scenarios/{name}.toml").read_text())
    for key, change in changes.items():
        if isinstance(change, dict):
            old = keys.get(key, {})
            change = [group | change for group in old] if isinstance(old, list) else old | change
        keys[key] = change
    return "".join(f"{key} = {to_toml(value)}\n" for key, value in keys.items())


def audited(name: str, command: Sequence[str | Path], scenario: str, limit_s: int = 7200,
            read_records: Callable[[Path], Any] | None = None) -> Any:
    """The report of `command`, such as [LEASH, "run"], on a scenario with that text.

    The nodes' `warnings` are added to it, and as `records` what `read_records` makes of the run's
    folder.

    A run that breaks a promise or fails may never do so again, so its folder is kept and named on
    standard error. A failure, such as a node's crash or a run that outlasts `limit_s`, also ends
    the script.
    """
    FOLDERS.mkdir(parents=True, exist_ok=True)
    folder = Path(tempfile.mkdtemp(prefix=f"{name}-", dir=FOLDERS))
    (folder / "scenario.toml").write_text(scenario)
    ran = subprocess.run(["timeout", "--verbose", "--foreground", "--kill-after=10", str(limit_s),
                          *command, folder / "scenario.toml", "--out", folder / "out"], text=True,
                         stdout=subprocess.PIPE, stderr=subprocess.STDOUT, check=False)
    (folder / "output.txt").write_text(f"{' '.join(map(str, ran.args))}\n{ran.stdout}")
    report_file = folder / "out/report.json"
    failed = f"{ran.stdout[-2000:]}{name} failed. Its records are kept in {folder}"
    if ran.returncode == 2 and re.search("unknown key|is not known", ran.stdout):
        raise UnknownKey(failed, folder)
    if ran.returncode not in (0, 1) or "Crashed" in ran.stdout or not report_file.exists():
        raise SystemExit(failed)
    report = json.loads(report_file.read_text())
    report["warnings"] = [line for file in folder.glob("out/records/warnings.txt")
                          for line in file.read_text().splitlines()]
    if read_records:
        report["records"] = read_records(folder / "out")
    if report["broken_promises"]:
        print(*report["findings"][:3], f"{name} broke a promise. Its records are kept in {folder}",
              sep="\n", file=sys.stderr)
    else:
        shutil.rmtree(folder)
    return report
