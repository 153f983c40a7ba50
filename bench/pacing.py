#!/usr/bin/env python3
"""Measures the scheduler against its targets, which are in bench/targets.py.

    bench/pacing.py --list
    bench/pacing.py --seeds 1,2 --jobs 8                 # every row, simulated
    bench/pacing.py empty 'late-.*' --leash other/build/leash
    bench/pacing.py empty strict-board --command run     # real processes, one fleet at a time

A figure is worked out from the mean of the seeds' reports. Each seed's own follows in brackets.
The exit status is 1 if a promise was broken.
"""

import argparse
import re
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from statistics import fmean
from typing import Any

from runs import LEASH, audited
from targets import ROWS, Row, target_of


def mean_of(parts: list[Any]) -> Any:
    """Averages each number that these reports, or like parts of them, have in common."""
    first = parts[0]
    if isinstance(first, dict):
        return {key: mean_of([part[key] for part in parts])
                for key in first if all(key in part for part in parts)}
    if isinstance(first, list):
        return [mean_of(list(items)) for items in zip(*parts)]
    return fmean(parts) if all(isinstance(part, int | float) for part in parts) else first


def print_row(name: str, row: Row, by_seed: list[list[Any]]) -> None:
    overall = row.figures(*mean_of(by_seed))
    for figure, *each in zip(overall, *(row.figures(*reports) for reports in by_seed)):
        seeds = f"[{' '.join(f'{one.value:.4g}' for one in each)}]" if len(each) > 1 else ""
        line = f"{name:20}{figure.name:44}{figure.value:9.4g}  {target_of(figure):17}{seeds}"
        print(line.rstrip(), flush=True)


def parse_flags() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("rows", nargs="*", default=[".*"], help="patterns for whole names of rows")
    parser.add_argument("--list", action="store_true", help="name the rows, and run nothing")
    parser.add_argument("--leash", type=Path, default=LEASH, help="the program to measure")
    parser.add_argument("--command", choices=["sim", "run"], default="sim")
    parser.add_argument("--seeds", type=lambda text: list(map(int, text.split(","))), default=[1])
    parser.add_argument("--jobs", type=int, default=4, help="simulations at once")
    parser.add_argument("--limit-s", type=int, default=900, help="the longest that a run may take")
    flags = parser.parse_args()
    for pattern in flags.rows:
        if not any(re.fullmatch(pattern, name) for name in ROWS):
            parser.error(f"no row matches {pattern}; --list names them")
    return flags


def main() -> int:
    flags = parse_flags()
    rows = {name: row for name, row in ROWS.items()
            if any(re.fullmatch(pattern, name) for pattern in flags.rows)}
    if flags.list:
        print(*(f"{name:20}{len(row.scenarios):3} runs" for name, row in rows.items()), sep="\n")
        return 0
    pool = ThreadPoolExecutor(flags.jobs if flags.command == "sim" else 1)
    runs: dict[tuple[int, str], Future[Any]] = {}  # Rows share their references.
    for name, row in rows.items():
        for key in ((seed, text) for text in row.scenarios for seed in flags.seeds):
            if key not in runs:
                runs[key] = pool.submit(audited, name, [flags.leash.resolve(), flags.command],
                                        "seed = {}\n{}".format(*key), flags.limit_s)
    try:
        for name, row in rows.items():
            print_row(name, row, [[runs[seed, text].result() for text in row.scenarios]
                                  for seed in flags.seeds])
    finally:
        pool.shutdown(cancel_futures=True)
    broken = sum(run.result()["broken_promises"] for run in runs.values())
    print(f"{len(runs)} runs, {broken} broken promises")
    return int(broken > 0)


if __name__ == "__main__":
    raise SystemExit(main())
