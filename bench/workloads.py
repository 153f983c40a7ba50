#!/usr/bin/env python3
"""Runs scenarios under a given seed, audits each run, and prints one CSV row of figures for it.

    bench/workloads.py --seed 11 scenarios/empty.toml scenarios/in-step.toml
    bench/workloads.py --command sim --seed 11 scenarios/*.toml

A run that breaks a promise or fails keeps its records under out/bench, and says where.
"""

import argparse
import csv
import json
import sys
from pathlib import Path
from typing import Any

from runs import LEASH, audited

FIGURES = ["metres", "metres_per_server_s", "fresh_share", "stops_per_100m", "wait_max_s",
           "pool_busy", "wasted_share", "missed_ticks", "broken_promises"]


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
        report = audited(scenario.stem, [LEASH, flags.command],
                         f"seed = {flags.seed}\n{scenario.read_text()}")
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
