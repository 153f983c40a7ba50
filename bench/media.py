#!/usr/bin/env python3
"""Measures a build on shared radios, far pools and a region, and prints a Markdown table.

    bench/media.py radio --seeds 1,2,3   # scenarios/radio, against the same with no radios
    bench/media.py far --seeds 3301      # scenarios/far
    bench/media.py tenth                 # a tenth of bench/region.py, with each of its faults

Figures are means over the seeds, but for waits, which are the worst. The exit status is 1 if a
promise was broken.
"""

import argparse
import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import mean
from typing import Any

import region
from runs import LEASH, ROOT, audited, varied

Reports = list[Any]  # One for each seed.
Row = dict[str, str]
# For each name, what writes its scenario from a seed.
Cases = dict[str, Callable[[int], str]]
PRIVATE = " with no radios"


def files_in(folder: str, suffix: str = "", **changes: Any) -> Cases:
    def case(name: str) -> Callable[[int], str]:
        return lambda seed: varied(f"{folder}/{name}", seed=seed, **changes)
    return {file.stem + suffix: case(file.stem)
            for file in sorted((ROOT / "scenarios" / folder).glob("*.toml"))}


def tenths() -> Cases:
    def case(fault: str | None) -> Callable[[int], str]:
        return lambda seed: region.scenario(tenth=True, seed=seed, fault=fault)
    return {fault or "none": case(fault) for fault in (None, *region.FAULTS)}


def ride(reports: Reports) -> Row:
    def of(key: str) -> float:
        return float(mean(report[key] for report in reports))
    minutes = reports[0]["scenario"]["duration_s"] / 60
    return {"metres": f"{of('metres'):,.0f}", "per server-s": f"{of('metres_per_server_s'):.3g}",
            "fresh": f"{of('fresh_share'):.3f}", "jolts a metre": f"{of('jolts_per_m'):.2f}",
            "stops in 100 m": f"{of('stops_per_100m'):.1f}",
            "longest wait, s": f"{max(report['wait_max_s'] for report in reports):.1f}",
            "unused bytes": f"{of('unused_frame_share'):.0%}",
            "moves a minute": f"{of('relay_moves') / minutes:,.0f}"}


def against_private(reports: Reports, private: Reports) -> Row:
    shares = [one["metres"] / other["metres"] for one, other in zip(reports, private)]
    air = [[cell["air_share"] for cell in report["radios"]["wifi"]] for report in reports]
    usual, fullest = mean(mean(cells) for cells in air), mean(max(cells) for cells in air)
    return {"of private (seeds)": f"{mean(shares):.0%} ({min(shares):.0%} to {max(shares):.0%})",
            "air: mean, fullest cell": f"{usual:.0%}, {fullest:.0%}"}


def against_calm(reports: Reports, calm: Reports) -> Row:
    def pace(first: int, end: int) -> str:
        struck, well = (sum(sum(report["by_second"]["metres"][first:end]) for report in runs)
                        for runs in (reports, calm))
        return f"{struck / well:.0%}"
    begins = region.FAULT_SPELL["at_s"]
    ends = begins + region.FAULT_SPELL["for_s"]
    worst = mean(min(place["fresh_share"] for place in report["places"].values())
                 for report in reports)
    return {"worst site's fresh": f"{worst:.3f}", "pace from second 3": pace(begins + 2, ends),
            "5 s after its end": pace(ends + 5, ends + 10)}


def row_of(suite: str, name: str, reports: dict[str, Reports]) -> Row:
    row = {"fault" if suite == "tenth" else "scenario": f"`{name}`"} | ride(reports[name])
    if suite == "radio":
        return row | against_private(reports[name], reports[name + PRIVATE])
    return row | against_calm(reports[name], reports["none"]) if suite == "tenth" else row


def main() -> int:
    suites = {"radio": files_in("radio") | files_in("radio", PRIVATE, radios=[]),
              "far": files_in("far"), "tenth": tenths()}
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("suite", choices=suites)
    parser.add_argument("--seeds", type=lambda text: list(map(int, text.split(","))), default=[1])
    parser.add_argument("--leash", type=Path, default=LEASH)
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    args = parser.parse_args()
    with ThreadPoolExecutor(args.jobs) as pool:
        runs = {name: [pool.submit(audited, name, [args.leash, "sim", "--jobs", "1"], write(seed))
                       for seed in args.seeds] for name, write in suites[args.suite].items()}
    reports = {name: [run.result() for run in each] for name, each in runs.items()}
    rows = [row_of(args.suite, name, reports) for name in reports if not name.endswith(PRIVATE)]
    for cells in (rows[0].keys(), ["---"] * len(rows[0]), *(row.values() for row in rows)):
        print("|", " | ".join(cells), "|")
    return int(any(report["broken_promises"] for each in reports.values() for report in each))


if __name__ == "__main__":
    raise SystemExit(main())
