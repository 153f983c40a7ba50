#!/usr/bin/env python3
"""Sets Leash beside dynamic batchers behind load balancers, in the simulator.

    bench/batcher.py --jobs 8              # every case: about 45 minutes of one core
    bench/batcher.py short-pool zone --seeds 1

The peer runs with its one setting for all cases, and with its best for each, as batcher_tuning.py
left them. Leash runs with its defaults. Each figure is the mean of the seeds, but for the longest
wait, which is the worst.
"""

import argparse
import json
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from statistics import mean

from batcher_cases import CASES, FIGURES, SETTINGS, Figures, run_leash, run_peer
from runs import LEASH

HEAD = ("case", "contender", "m per server-second", "fresh share", "jolts a metre",
        "stops in 100 m", "longest wait, s", "Leash's metres over these", "its stops over these")
DIGITS = {"metres_per_server_s": 2, "fresh_share": 3, "jolts_per_m": 2, "stops_per_100m": 2,
          "wait_max_s": 1}


def summed_up(runs: list[Figures]) -> Figures:
    return ({name: mean(run[name] for run in runs) for name in FIGURES}
            | {"wait_max_s": max(run["wait_max_s"] for run in runs)})


def cells(figures: Figures, leash: Figures) -> list[str]:
    ratios = [f"{leash[name] / figures[name]:.2f}" if figures[name] and figures is not leash else ""
              for name in ("metres_per_server_s", "stops_per_100m")]
    return [f"{figures[name]:.{digits}f}" for name, digits in DIGITS.items()] + ratios


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--leash", type=Path, default=LEASH, help="the program to compare")
    parser.add_argument("--jobs", type=int, default=1)
    options = parser.parse_args()
    if unknown := set(options.cases) - set(CASES):
        parser.error(f"no such case: {', '.join(sorted(unknown))}")
    settings = json.loads(SETTINGS.read_text())
    with ThreadPoolExecutor(options.jobs) as machine:
        runs = {}
        for case in options.cases or CASES:
            contenders = {"Leash": partial(run_leash, options.leash),
                          "one setting": partial(run_peer, settings["all"])}
            if settings[case] != settings["all"]:
                contenders["its best"] = partial(run_peer, settings[case])
            runs[case] = {name: [machine.submit(run, CASES[case](seed=seed))
                                 for seed in options.seeds] for name, run in contenders.items()}
        print("|", " | ".join(HEAD), "|\n" + "| --- " * len(HEAD) + "|")
        broken = False
        for case, each in runs.items():
            rows = {name: summed_up([run.result() for run in seeds])
                    for name, seeds in each.items()}
            for name, figures in rows.items():
                broken |= figures["broken_promises"] > 0
                row = [f"`{case}`" if name == "Leash" else "", name, *cells(figures, rows["Leash"])]
                print("|", " | ".join(row), "|", flush=True)
    return broken


if __name__ == "__main__":
    raise SystemExit(main())
