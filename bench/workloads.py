#!/usr/bin/env python3
"""Runs scenarios under a given seed, audits each run, and prints one CSV row of figures for it.

    bench/workloads.py --seed 11 scenarios/empty.toml scenarios/in-step.toml
    bench/workloads.py --command sim --seed 11 scenarios/*.toml
"""

import argparse
import csv
import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[1]
FIGURES = ["metres", "metres_per_server_s", "fresh_share", "stops_per_100m", "wait_max_s",
           "pool_busy", "wasted_share", "missed_ticks", "broken_promises"]


def audited(command: str, scenario: Path, seed: int) -> Any:
    # Not under /tmp, where a sync may cost nothing.
    with tempfile.TemporaryDirectory(prefix="workload-", dir=ROOT / "build") as name:
        folder = Path(name)
        (folder / "scenario.toml").write_text(f"seed = {seed}\n{scenario.read_text()}")
        ran = subprocess.run([ROOT / "build/leash", command, "scenario.toml", "--out", "out"],
                             cwd=folder, capture_output=True, text=True, check=False)
        if ran.returncode not in (0, 1):
            raise SystemExit(f"{scenario}: {ran.stderr[-1000:]}")
        return json.loads((folder / "out/report.json").read_text())


def row_of(report: Any) -> dict[str, str]:
    shares = {**report["groups"], **report["relays"]}
    return {
        **{key: f"{report[key]:.5g}" for key in FIGURES},
        "against_weight": " ".join(f"{share['against_weight']:.2f}" for share in shares.values()),
        "failover_p99_ms": " ".join(f"{fault['without_lease_ms']['p99']:.0f}"
                                    for fault in report["failovers"]),
        "failover_stops": " ".join(str(fault["robots_stopped"]) for fault in report["failovers"]),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenarios", nargs="+", type=Path, help="files that set no seed")
    parser.add_argument("--command", choices=["run", "sim"], default="run")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--reports", type=Path, help="a folder in which to keep each report")
    flags = parser.parse_args()
    for index, scenario in enumerate(flags.scenarios):
        report = audited(flags.command, scenario, flags.seed)
        if flags.reports:
            flags.reports.mkdir(parents=True, exist_ok=True)
            (flags.reports / f"{scenario.stem}-{flags.seed}.json").write_text(json.dumps(report))
        row = {"scenario": scenario.stem, "command": flags.command, "seed": str(flags.seed),
               **row_of(report)}
        writer = csv.DictWriter(sys.stdout, row, lineterminator="\n")
        if index == 0:
            writer.writeheader()
        writer.writerow(row)
        sys.stdout.flush()


if __name__ == "__main__":
    main()
