#!/usr/bin/env python3
"""Measures this build, and writes docs/performance.md from bench/results/performance.csv.

    bench/performance.py simulate --jobs 12             # about ten hours of one core
    bench/performance.py real                           # the peers; as root, on 16 idle cores
    bench/performance.py real --release 505061d9=old/build/leash --seconds 30
    bench/performance.py page

Runs that the table already has are not repeated, so delete its rows to measure a new commit. To
try a change, use another table. The sections that it has runs for are then printed:

    bench/performance.py simulate radios far --seeds 1,2 --table /tmp/new.csv
    bench/performance.py real 'far-pool (leash|haproxy)' --seeds 1 --table /tmp/new.csv
    bench/performance.py page --table /tmp/new.csv

The exit status is 1 if a run failed or broke a promise.
"""

import argparse
import os
import re
import shutil
import sys
from concurrent.futures import Future, ThreadPoolExecutor, as_completed
from dataclasses import replace
from pathlib import Path

import figures
import page
from fleets import WORKLOADS, Trial, side_by_side
from runs import ROOT, UnknownKey
from suites import SUITES, Case
from tuning import SEARCHES, best_settings

SEEDS = [88101, 88102, 88103]  # Tune nothing on these.
Done = set[tuple[str, str, str, int]]
Lines = list[Future[str]]


def simulate(flags: argparse.Namespace, done: Done) -> Lines:
    def run(suite: str, case: Case) -> str:
        report = case.run()
        return figures.line_of(suite, case.name, case.variant, report, **case.more(report))
    pool = ThreadPoolExecutor(flags.jobs)
    return [pool.submit(run, suite, case) for suite, cases in SUITES.items()
            if re.fullmatch("|".join(flags.only), suite) for case in cases(flags.seeds)
            if (suite, case.name, case.variant, case.seed) not in done]


def run_real(flags: argparse.Namespace, done: Done) -> Lines:
    """Leash alternates with one earlier release, or else with the peers."""
    suite, _, program = flags.release.partition("=")

    def trials(name: str, seed: int) -> list[Trial]:
        seconds = 0 if name == "failover" else flags.seconds
        leash = Trial(name, "leash", seed, seconds=seconds)
        if program:
            return [replace(leash, contender=suite, leash=Path(program).resolve()), leash]
        return [replace(leash, contender=peer, settings=best_settings(name, peer))
                for workload, peer in SEARCHES if workload == name] + [leash]

    def run(trial: Trial) -> str:
        try:
            report = trial.run()
        except UnknownKey as refused:
            if trial.contender != suite:
                raise
            shutil.rmtree(refused.folder)
            return ""
        broken = {name: promise["broken"] for name, promise in report["promises"].items()
                  if promise["broken"]}
        moves = {"moves": report["relay_moves"]} if report.get("relay_moves") else {}
        return figures.line_of(suite, trial.workload, trial.contender, report, **broken, **moves,
                               **figures.failover_figures(report))

    cores = sorted(os.sched_getaffinity(0))
    large = side_by_side(flags.jobs, cores[len(cores) // 4:])
    small = side_by_side(min(2, flags.jobs), cores[:len(cores) // 4])
    return [(small if WORKLOADS[name].small else large).submit(run, trial)
            for seed in flags.seeds
            for name in sorted(WORKLOADS, key=lambda name: -WORKLOADS[name].seconds)
            for trial in trials(name, seed)
            if re.fullmatch("|".join(flags.only), f"{name} {trial.contender}")
            and (suite, name, trial.contender, seed) not in done]


def parse_flags() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("step", choices=["simulate", "real", "page"])
    parser.add_argument("only", nargs="*", default=[".*"],
                        help=f"patterns for suites ({', '.join(SUITES)}), or 'WORKLOAD CONTENDER'")
    parser.add_argument("--seeds", type=lambda text: list(map(int, text.split(","))), default=SEEDS)
    parser.add_argument("--jobs", type=int, default=1, help="simulations or large fleets at once")
    parser.add_argument("--release", default="peers", metavar="NAME=PROGRAM")
    parser.add_argument("--seconds", type=int, default=0, help="of each real run, but failover")
    parser.add_argument("--table", type=Path, default=figures.TABLE)
    return parser.parse_args()


def main() -> int:
    flags = parse_flags()
    runs = figures.read(flags.table)
    if flags.step == "page":
        if flags.table == figures.TABLE:
            (ROOT / "docs/performance.md").write_text(page.whole(runs))
        else:
            print(*page.tables(runs).values(), sep="\n\n")
        return 0
    done = {(run["suite"], run["case"], run["variant"], int(run["seed"])) for run in runs}
    failed = False
    for result in as_completed((simulate if flags.step == "simulate" else run_real)(flags, done)):
        if error := result.exception():
            print(error, file=sys.stderr)
            failed = True
        elif line := result.result():
            figures.append(flags.table, line)
            print(line, flush=True)
    return int(failed or any(run.get("broken_promises") for run in figures.read(flags.table)))


if __name__ == "__main__":
    raise SystemExit(main())
