#!/usr/bin/env python3
"""Scores a build on drawn warehouses, against the best earlier release on each.

    bench/sites.py                          # sites 1 to 120; fails if a target is missed
    bench/sites.py --sites 10001-10060      # with pins, priorities, slow zones, gentle limits
    bench/sites.py --sites 7,31             # a line for each
    bench/sites.py --show 7                 # that site's scenario
    bench/sites.py --leash old/leash --sites 121-240 --record old >> bench/results/sites.csv

A site's reference is the most metres, and the shortest longest wait, of any build in the table.
The exit status is 1 if a promise was broken, or if sites 1 to 120 miss a target.
"""

import argparse
import csv
import math
import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import geometric_mean
from typing import Any

from runs import LEASH, ROOT, UnknownKey, audited
from targets import Figure, target_of
from warehouses import scenario

GATE = list(range(1, 121))
NOISE_S = 5  # Added to both waits of a comparison.


def references() -> dict[int, tuple[float, float]]:
    best: dict[int, tuple[float, float]] = {}
    for row in csv.DictReader((ROOT / "bench/results/sites.csv").read_text().splitlines()):
        metres, wait_s = best.get(int(row["site"]), (0, math.inf))
        best[int(row["site"])] = (max(metres, float(row["metres"])),
                                  min(wait_s, float(row["wait_max_s"])))
    return best


def against_references(reports: dict[int, Any]) -> dict[int, tuple[float, float]]:
    best = references()
    return {site: (max(1e-3, report["metres"] / best[site][0]),
                   (report["wait_max_s"] + NOISE_S) / (best[site][1] + NOISE_S))
            for site, report in reports.items()}


def score(ratios: dict[int, tuple[float, float]]) -> list[Figure]:
    def worst(batches: bool) -> tuple[float, float]:
        those = [pair for site, pair in ratios.items() if ("batch =" in scenario(site)) == batches]
        return (min((metres for metres, _ in those), default=math.nan),
                max((wait for _, wait in those), default=math.nan))

    metres, waits = zip(*ratios.values())
    return [Figure("metres, mean", geometric_mean(metres), least=1.008),
            Figure("metres, worst", worst(batches=False)[0], least=0.85),
            # Earlier releases spent no row of a batch on checking it.
            Figure("with batches", worst(batches=True)[0], least=0.67),
            Figure("wait, mean", geometric_mean(waits), most=0.95),
            Figure("wait, worst", worst(batches=False)[1], most=1.4),
            Figure("with batches", worst(batches=True)[1], most=1.4)]


def parse_sites(text: str) -> list[int]:
    spans = [part.partition("-") for part in text.split(",")]
    return [site for first, _, last in spans for site in range(int(first), int(last or first) + 1)]


def parse_flags() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--leash", type=Path, default=LEASH, help="the program to measure")
    parser.add_argument("--sites", type=parse_sites, default=GATE)
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--show", type=int, metavar="SITE")
    parser.add_argument("--record", metavar="BUILD", help="print rows for the table")
    flags = parser.parse_args()
    if not flags.record and (unknown := sorted(set(flags.sites) - set(references()))):
        parser.error(f"the table lacks site {unknown[0]}; --record an earlier release on it")
    return flags


def main() -> int:
    flags = parse_flags()
    if flags.show:
        print(scenario(flags.show), end="")
        return 0

    def simulate(site: int) -> Any:
        try:
            return audited(f"site-{site}", [flags.leash.resolve(), "sim"], scenario(site))
        except UnknownKey as refused:
            if not flags.record:
                raise
            shutil.rmtree(refused.folder)
            return None  # An earlier release may lack a site's keys.

    with ThreadPoolExecutor(flags.jobs) as pool:
        runs = zip(flags.sites, pool.map(simulate, flags.sites))
        reports = {site: report for site, report in runs if report}
    broken = any(report["broken_promises"] for report in reports.values())
    if flags.record:
        for site, report in reports.items():
            print(f"{site},{flags.record},{report['metres']:.1f},{report['wait_max_s']:.1f}")
        return int(broken)
    ratios = against_references(reports)
    for site, (metres, wait) in ratios.items():
        if len(ratios) <= 20 or metres < 0.95 or wait > 1.25:
            print(f"site {site:5}: metres {metres:.2f}, wait {wait:.2f}")
    gated = flags.sites == GATE
    figures = score(ratios)
    for figure in figures:
        print(f"{figure.name:16}{figure.value:6.3f}  {target_of(figure) if gated else ''}".rstrip())
    return int(broken or (gated and not all(figure.met() for figure in figures)))


if __name__ == "__main__":
    raise SystemExit(main())
