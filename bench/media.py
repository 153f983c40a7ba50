#!/usr/bin/env python3
"""Measures a build on shared radios, far pools and a region, and prints a Markdown table.

    bench/media.py radio --seeds 1,2,3   # scenarios/radio, against the same with no radios
    bench/media.py far --seeds 3301      # scenarios/far
    bench/media.py tenth                 # a tenth of bench/region.py, with each of its faults
    bench/media.py region --jobs 4       # all of it: each run takes half an hour, and 4 GB

Figures are means over the seeds, but for waits, which are the worst. The exit status is 1 if a
promise was broken.
"""

import argparse
import os
import tomllib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import mean
from typing import Any

import region
from runs import LEASH, ROOT, audited, to_toml, varied

Reports = list[Any]  # One for each seed.
Row = dict[str, str]
# For each name, what writes its scenario from a seed.
Cases = dict[str, Callable[[int], str]]
PRIVATE = " with no radios"
REGIONS = ("tenth", "region")
STRUCK = {"line": "site-0", "thin-line": "site-1", "radios": "site-0", "relays": "site-1",
          "burst": "site-1"}


def files_in(folder: str, suffix: str = "", **changes: Any) -> Cases:
    def case(name: str) -> Callable[[int], str]:
        return lambda seed: varied(f"{folder}/{name}", seed=seed, **changes)
    return {file.stem + suffix: case(file.stem)
            for file in sorted((ROOT / "scenarios" / folder).glob("*.toml"))}


def regions(tenth: bool) -> Cases:
    def case(fault: str | None) -> Callable[[int], str]:
        return lambda seed: region.scenario(tenth, seed=seed, fault=fault)
    return {fault or "none": case(fault) for fault in (None, *region.FAULTS)} | {
        "burst": lambda seed: burst(tenth, seed)}


def burst(tenth: bool, seed: int) -> str:
    """Each site reserves three quarters of its share, and the second's robots grow fourfold."""
    keys = tomllib.loads(region.scenario(tenth, seed=seed))

    def count(kind: str, place: str | None = None) -> int:
        return sum(group["count"] for group in keys[kind] if place in (None, group["place"]))
    for place in keys["places"]:
        if share := count("servers") * count("robots", place["name"]) / count("robots"):
            own = count("servers", place["name"])
            place |= {"planned_slots": 1.25 * share - own,
                      "reserved_slots": round(0.75 * (share - own))}
    keys["robots"] += [group | {"name": f"more-{group['name']}", "count": 3 * group["count"],
                                "start_at_s": region.FAULT_SPELL["at_s"], "radios": []}
                       for group in keys["robots"] if group["place"] == STRUCK["burst"]]
    keys["faults"] = [{"kind": "drain", "target": group["name"],
                       "at_s": sum(region.FAULT_SPELL.values())}
                      for group in keys["robots"] if "start_at_s" in group]
    return "".join(f"{key} = {to_toml(value)}\n" for key, value in keys.items())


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


def against_calm(reports: Reports, calm: Reports, site: str | None) -> Row:
    def pace(first: int, end: int) -> str:
        struck, well = (sum(sum(report["by_second"]["metres"][first:end]) for report in runs)
                        for runs in (reports, calm))
        return f"{struck / well:.0%}"

    def kept(at_site: bool) -> str:
        """Of the metres during the fault, if all that were lost were lost then."""
        struck, well = (sum(place["metres"] for report in runs
                            for name, place in report["places"].items()
                            if (name == site) == at_site) for runs in (reports, calm))
        spell = region.FAULT_SPELL["for_s"] / calm[0]["scenario"]["duration_s"]
        return f"{1 - (1 - struck / well) / spell:.1%}" if site else ""
    begins = region.FAULT_SPELL["at_s"]
    ends = begins + region.FAULT_SPELL["for_s"]
    worst = mean(min(place["fresh_share"] for place in report["places"].values())
                 for report in reports)
    return {"worst site's fresh": f"{worst:.3f}", "pace from second 3": pace(begins + 2, ends),
            "5 s after its end": pace(ends + 5, ends + 10),
            "struck site": kept(True), "other sites": kept(False)}


def row_of(suite: str, name: str, reports: dict[str, Reports]) -> Row:
    row = {"fault" if suite in REGIONS else "scenario": f"`{name}`"} | ride(reports[name])
    if suite == "radio":
        return row | against_private(reports[name], reports[name + PRIVATE])
    if suite in REGIONS:
        return row | against_calm(reports[name], reports["none"], STRUCK.get(name))
    return row


def main() -> int:
    suites = {"radio": files_in("radio") | files_in("radio", PRIVATE, radios=[]),
              "far": files_in("far"), "tenth": regions(True), "region": regions(False)}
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
