"""The table of runs from which docs/performance.md is written."""

import csv
from pathlib import Path
from typing import Any

from runs import ROOT

TABLE = ROOT / "bench/results/performance.csv"
# Keys of a report. The last column has any further figures, like "a=1 b=2".
FIGURES = ["metres_per_server_s", "fresh_share", "wait_max_s", "jolts_per_m", "stops_per_100m",
           "pool_busy", "broken_promises"]
COLUMNS = ["suite", "case", "variant", "seed", *FIGURES, "more"]
Run = dict[str, Any]


def line_of(suite: str, case: str, variant: str, report: Any, **more: float) -> str:
    """An early release's report may lack a figure."""
    return ",".join([suite, case, variant, str(report["scenario"]["seed"]),
                     *(f"{report[key]:.4g}" if key in report else "" for key in FIGURES),
                     " ".join(f"{key}={value:.5g}" for key, value in more.items())])


def append(table: Path, line: str) -> None:
    with table.open("a") as file:
        file.write(("" if file.tell() else ",".join(COLUMNS) + "\n") + line + "\n")


def read(table: Path = TABLE) -> list[Run]:
    runs: list[Run] = []
    for row in csv.DictReader(table.read_text().splitlines() if table.exists() else []):
        figures = {key: row.pop(key) for key in FIGURES}
        figures |= dict(pair.split("=") for pair in row.pop("more").split())
        runs.append(row | {key: float(value) for key, value in figures.items() if value})
    return runs


def having(runs: list[Run], **cells: str) -> list[Run]:
    return [run for run in runs if cells.items() <= run.items()]


def failover_figures(report: Any) -> dict[str, float]:
    """Of the run's worst failure of a relay, if it has any."""
    if not (faults := report["failovers"]):
        return {}
    return {name: round(max(fault[times][key] for fault in faults))
            for name, times, key in (("p99", "without_lease_ms", "p99"),
                                     ("max", "without_lease_ms", "max"),
                                     ("calm", "before_ms", "p99"))}
