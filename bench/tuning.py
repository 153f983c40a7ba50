#!/usr/bin/env python3
"""Tunes each peer for each workload, on real runs of the whole fleet.

    bench/tuning.py --jobs 4               # about an hour on 32 cores, from an empty table
    bench/tuning.py 'far-pool .*'          # a pattern for the whole of 'WORKLOAD PEER'

Each run is appended to bench/results/tuning.csv, and none that is already there is repeated.
"""

import argparse
import csv
import os
import re
from concurrent.futures import ThreadPoolExecutor

from fleets import Trial, side_by_side
from runs import ROOT

TABLE = ROOT / "bench/results/tuning.csv"
SEED = 101  # No comparison uses it.
SECONDS = {"empty": 36, "strict-board": 36, "uneven": 150, "batching": 18, "far-pool": 18,
           "link-58": 20, "link-24": 20}
BATCHER = "balance=first batch-delay-ms=160"

# Each step tries its changes on the best settings so far. Turns come round in about the time that
# Leash's robots wait on that workload.
SEARCHES: dict[tuple[str, str], list[list[str]]] = {
    ("uneven", "haproxy"): [["balance=first rate-hz=7.5 queue-ms=1 give-up-ms=455"]],
    ("uneven", "turns"): [
        [f"balance=first rate-hz=7.5 queue-ms=20 give-up-ms=465 cycle-s=18 turn-share={share}"
         for share in (0.23, 0.25)]],
    ("uneven", "asked"): [
        [f"balance=first rate-hz=7.5 queue-ms=20 give-up-ms=455 turn-s=4.5 backoff-s=8 {gate}"
         for gate in ("admit-hz=560 spare=25", "admit-hz=530 spare=18")]],
    ("empty", "haproxy"): [
        [f"rate-hz={hz} queue-ms=1 give-up-ms=430" for hz in (5, 7.5, 15)], ["give-up-ms=465"]],
    ("empty", "turns"): [
        [f"rate-hz=7.5 queue-ms=30 give-up-ms=465 resend=1 cycle-s=18 turn-share={share}"
         for share in (0.178, 0.184)], ["queue-ms=50", "give-up-ms=435", "resend=0"]],
    ("empty", "asked"): [
        [f"rate-hz=7.5 queue-ms=30 give-up-ms=455 turn-s=3.4 backoff-s=10 admit-hz={hz}"
         for hz in (510, 530)], ["backoff-s=14", "backoff-s=6"]],
    ("strict-board", "haproxy"): [[f"rate-hz={hz} queue-ms=1" for hz in (7.5, 15)]],
    ("strict-board", "turns"): [
        [f"rate-hz={hz} queue-ms=10 cycle-s=36 turn-share={share}"
         for hz, share in ((7.5, 0.172), (10, 0.129), (15, 0.086))],
        ["turn-share*0.95", "turn-share*1.05", "queue-ms=25"]],
    ("strict-board", "asked"): [
        [f"rate-hz=15 queue-ms=10 turn-s=3.2 backoff-s=20 admit-hz={hz}" for hz in (485, 510)],
        ["admit-hz*1.04"]],
    ("batching", "haproxy"): [
        [f"{BATCHER} batch={batch} rate-hz={hz} queue-ms=12"
         for batch, hz in ((7, 3), (8, 3), (8, 3.75), (9, 3.75), (10, 3.75))],
        ["queue-ms=4", "queue-ms=25"]],
    ("batching", "turns"): [
        [f"{BATCHER} batch={batch} rate-hz={hz} queue-ms=45 cycle-s=18 turn-share={share}"
         for batch, hz, share in ((9, 3.75, 0.565), (10, 3.75, 0.585), (11, 3.75, 0.605),
                                  (6, 3, 0.585), (7, 3, 0.635))],
        ["turn-share*0.97", "turn-share*1.025", "queue-ms=70"]],
    ("batching", "asked"): [
        [f"{BATCHER} batch={batch} rate-hz=3.75 queue-ms=45 turn-s=14 backoff-s=5 admit-hz={hz}"
         for batch, hz in ((9, 795), (9, 815), (10, 825), (10, 850))]],
    ("link-58", "haproxy"): [
        [f"rate-hz={hz} queue-ms=100 give-up-ms=490" for hz in (1, 1.15, 1.3)]],
    ("link-58", "turns"): [
        [f"rate-hz=1.3 queue-ms=100 give-up-ms=490 cycle-s=10 turn-share={share}"
         for share in (0.9, 0.97)]],
    ("link-24", "haproxy"): [
        [f"rate-hz={hz} queue-ms=100 give-up-ms=490"
         for hz in (0.55, 0.6, 0.65, 0.69, 0.75, 1.15)]],
    ("link-24", "turns"): [
        [f"rate-hz={hz} queue-ms=100 give-up-ms=490 cycle-s=10 turn-share={share}"
         for hz, share in ((0.8, 0.8), (0.9, 0.71), (1, 0.64),
                           (0.75, 0.8), (0.85, 0.68), (0.94, 0.62))],
        ["turn-share*0.94", "turn-share*1.04"]],
    ("far-pool", "haproxy"): [
        [f"batch=5 batch-delay-ms=0 depth=2 queue-ms=20 rate-hz={hz}"
         for hz in (3.5, 3.75, 4.2, 5)],
        ["depth=1.8", "depth=1.6", "depth=2.4"], ["queue-ms=2", "queue-ms=50"],
        ["batch-delay-ms=15", "give-up-ms=50", "balance=first", "batch=4 depth=2"]],
    ("far-pool", "turns"): [
        [f"batch=5 batch-delay-ms=0 depth=2 queue-ms=30 rate-hz={hz} cycle-s=18 turn-share={share}"
         for hz, share in ((3.75, 0.85), (5, 0.75), (5, 0.82), (5, 0.88))],
        ["depth=1.8", "depth=2.4", "batch-delay-ms=15", "balance=first"],
        ["queue-ms=60", "resend=1"],
        [f"rate-hz={hz} turn-share=0.96 queue-ms=2 balance=leastconn" for hz in (3.75, 4.2)]],
}


def tried(workload: str, peer: str) -> dict[str, float]:
    """The metres of each setting in the table."""
    return {row["settings"]: float(row["metres"])
            for row in csv.DictReader(TABLE.read_text().splitlines())
            if (row["workload"], row["peer"]) == (workload, peer)}


def best_settings(workload: str, peer: str) -> str:
    metres = tried(workload, peer)
    return max(metres, key=metres.__getitem__)


def changed(settings: str, change: str) -> str:
    """A change sets flags, as "a=1 b=2" does, or scales one, as "a*1.1" does."""
    flags = dict(flag.split("=") for flag in settings.split())
    for name, sign, value in re.findall(r"([a-z-]+)([=*])(\S+)", change):
        flags[name] = value if sign == "=" else f"{float(flags[name]) * float(value):.3g}"
    return " ".join(f"{name}={value}" for name, value in flags.items() if value != "0")


def record(trial: Trial) -> None:
    report = trial.run()
    with TABLE.open("a") as table:
        print(trial.workload, trial.contender, trial.settings, f"{report['metres']:.0f}",
              f"{report['wait_max_s']:.1f}", f"{report['pool_busy']:.2f}",
              report["broken_promises"], sep=",", file=table)


def search(workload: str, peer: str, machine: ThreadPoolExecutor) -> None:
    best, wanted = "", []
    for step in SEARCHES[workload, peer]:
        wanted += [changed(best, change) for change in step]
        list(machine.map(record, [Trial(workload, peer, SEED, settings, seconds=SECONDS[workload])
                                  for settings in wanted if settings not in tried(workload, peer)]))
        best = max(wanted, key=tried(workload, peer).__getitem__)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("only", nargs="?", default=".*")
    parser.add_argument("--jobs", type=int, default=1, help="fleets at once, each on its own cores")
    flags = parser.parse_args()
    machine = side_by_side(flags.jobs, sorted(os.sched_getaffinity(0)))
    with ThreadPoolExecutor(len(SEARCHES)) as searches:
        for done in [searches.submit(search, workload, peer, machine) for workload, peer in SEARCHES
                     if re.fullmatch(flags.only, f"{workload} {peer}")]:
            done.result()


if __name__ == "__main__":
    main()
