#!/usr/bin/env python3
"""Runs Leash and each tuned peer on each workload, with real processes, and prints a table.

    ./dev build && cmake -B build -DLEASH_TESTS=ON && ninja -C build peer
    bench/peers/compare.py             # about 90 minutes; needs 16 cores
    bench/peers/compare.py --only 'uneven (leash|turns)' --seed 2 --jobs 2
    bench/peers/compare.py --sweep     # tunes the peers again; delete results/sweep.csv first
"""

import argparse
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from trial import RESULTS, WORKLOADS, Machine, Row, Trial, append_rows, read_rows
from tuning import SEARCHES, best_settings, search

COLUMNS = ["workload", "peer", "metres", "metres_per_server_s", "fresh_share", "stops_per_100m",
           "wait_max_s", "wasted_share", "relay_cpu_ms_per_m", "broken_promises"]


def contenders(workload: str, sweep: list[Row]) -> dict[str, str]:
    """Each peer's name and its flags."""
    # A request older than this can no longer start a plan.
    plain = "rate-hz=1 give-up-ms=485"
    tuned = {peer: best_settings(sweep, workload, peer) for of, peer in SEARCHES if of == workload}
    if workload.startswith("batching") or workload == "empty-wait-30":
        return {"leash": "", **tuned}
    if workload == "oversized":
        return {"leash": "", **{f"haproxy-{hz}hz": f"rate-hz={hz} queue-ms=1 give-up-ms=485"
                                for hz in (6, 7.5, 10, 15, 30)}}
    peers = {"leash": "",
             "pinned": f"route=pinned {plain}",
             "round-robin": f"route=rotate {plain}",
             "haproxy-1hz": f"queue-ms=100 {plain}",
             **tuned}
    if workload != "empty":
        return peers | {"turns-as-for-empty": best_settings(sweep, "empty", "turns")}
    return peers | {"leash-openpi": "adapter=openpi",
                    "leash-kserve": "adapter=kserve",
                    "round-robin-central": f"balance=roundrobin {plain}",
                    "turns-9s": re.sub(r"cycle-s=\S+", "cycle-s=9", tuned["turns"]),
                    "turns-5s": re.sub(r"cycle-s=\S+", "cycle-s=5", tuned["turns"]),
                    "haproxy-tls": f"{tuned['haproxy']} tls=1",
                    "turns-tls": f"{tuned['turns']} tls=1"}


def print_table(rows: list[Row]) -> None:
    table = [COLUMNS] + [[row[column] for column in COLUMNS] for row in rows]
    widths = [max(map(len, column)) for column in zip(*table)]
    for line in table:
        print("  ".join(cell.ljust(width) for cell, width in zip(line, widths)).rstrip())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--only", default=".*", help="a pattern for the whole of 'WORKLOAD PEER'")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=1, help="fleets at once, each on its own cores")
    parser.add_argument("--sweep", action="store_true")
    parser.add_argument("--csv", type=Path, help="append the rows here, not in bench/results")
    args = parser.parse_args()

    machine = Machine(args.jobs)
    if args.sweep:
        file = args.csv or RESULTS / "sweep.csv"
        with ThreadPoolExecutor(args.jobs) as pool:
            for done in [pool.submit(search, workload, peer, machine, file)
                         for workload, peer in SEARCHES
                         if re.fullmatch(args.only, f"{workload} {peer}")]:
                done.result()
        return 0

    sweep = read_rows(RESULTS / "sweep.csv")
    trials = [Trial(workload, peer, settings, args.seed)
              for workload in WORKLOADS for peer, settings in contenders(workload, sweep).items()
              if re.fullmatch(args.only, f"{workload} {peer}")]
    rows = []
    for row in machine.run(trials):
        append_rows(args.csv or RESULTS / "peers.csv", [row])
        rows.append(row)
    print_table(rows)
    return int(any(row["broken_promises"] != "0" for row in rows))


if __name__ == "__main__":
    raise SystemExit(main())
