#!/usr/bin/env python3
"""Tunes the simulated peer of bench/peers/batcher: for each case, and for all cases at once.

    bench/batcher_tuning.py --jobs 3   # about an hour and a half of one core

Its choices go to bench/results/batcher_settings.json, and its runs to batcher_tuning.csv. No run
that is already there is repeated, so delete that table if the peer or the robot has changed.
"""

import argparse
import csv
import json
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from statistics import mean

from batcher_cases import (CASES, ESTATES, FIGURES, SETTINGS, Figures, edited, run_peer,
                           shorten)

TABLE = SETTINGS.with_name("batcher_tuning.csv")
SEED = 101  # No comparison uses it.
STOP_COSTS_M = 0.25  # Where every setting drives about as far, the one with fewest stops wins.

Setting = dict[str, str]


def setting_of(flags: str) -> Setting:
    return dict(flag.split("=") for flag in flags.split())


# The values to try, in order of size.
KNOBS = {name: values.split() for name, values in {
    "stride": "2 2.5 3 3.25 3.5 4 4.5 5 6", "margin-ms": "0 10 40 80 120",
    "timeout-ms": "10 20 35 60 100 200", "priority": "0 1", "resend": "0 1",
    "stale-ms": "200 250 300 350 400 450", "turn-share": "0.4 0.55 0.7 0.85 1",
    "cycle-s": "10 20 40", "delay-ms": "0 5 15 30", "preferred": "3 4 0", "batch": "4 5",
    "in-flight": "1 2 3", "uploads": "1 2", "window-kb": "8 16 32 64 128", "retries": "0 1",
    "balance": "leastconn roundrobin", "far-weight": "0.2 0.5 0.8 1", "spread": "0 1",
    "failover-ms": "40 80 150 300 600", "shun-s": "0 5", "down-ms": "25 50 100 300",
    "backoff-s": "0 1 3 8", "patience": "1 2 4"}.items()}
START = setting_of(
    "stride=3 margin-ms=0 timeout-ms=100 priority=0 resend=0 stale-ms=400 turn-share=1 cycle-s=20 "
    "delay-ms=0 preferred=0 batch=5 in-flight=3 uploads=2 window-kb=64 retries=1 balance=leastconn "
    "far-weight=1 spread=0 failover-ms=150 shun-s=0 down-ms=100 backoff-s=0 patience=2")

POOL = "stride timeout-ms priority turn-share margin-ms resend retries stale-ms"
LINE = "uploads in-flight window-kb stride stale-ms margin-ms failover-ms"
FAULT = "failover-ms down-ms spread resend"
# Each search starts from the best of an earlier one, and turns these knobs in order.
FIRST_SEARCHES = {
    "estate": " ".join([*list(KNOBS)[:-2], "stride", "timeout-ms"]),
    "short-pool": f"{POOL} cycle-s in-flight delay-ms balance far-weight stride timeout-ms",
    "no-fault": f"stride margin-ms timeout-ms delay-ms batch far-weight balance window-kb {FAULT}"}
LATER_SEARCHES = {
    "shorter-pool": ("short-pool", f"{POOL} cycle-s stride"),
    "all-lines-thin": ("estate", f"{LINE} turn-share cycle-s priority stride window-kb"),
    "zone": ("estate", f"{POOL} failover-ms down-ms"),
    "thin-lines": ("estate", LINE),
    **{name: ("no-fault", FAULT) for name in ("line-100ms", "relay-kill", "relay-pause",
                                              "relay-cut-robots", "loss-3", "everyday")},
    "relay-cut-zone": ("no-fault", "shun-s down-ms spread resend priority"),
    **{name: ("no-fault", "stride margin-ms") for name in ("plus-40ms", "spare-gpus")}}
# A knob that gains only with others needs a leap. These start from the one setting for all cases.
LEAPS = {
    "all-lines-thin": ("backoff-s=3 patience=1 stride=3 stale-ms=300 window-kb=32 timeout-ms=60",
                       "backoff-s stale-ms window-kb uploads stride margin-ms turn-share "
                       "failover-ms"),
    "short-pool": ("backoff-s=3 batch=5 delay-ms=15 balance=roundrobin",
                   "backoff-s patience stride margin-ms resend timeout-ms"),
    "shorter-pool": ("backoff-s=3 batch=5 delay-ms=15 balance=roundrobin",
                     "backoff-s patience turn-share"),
    "zone": ("backoff-s=3 batch=5 delay-ms=15 balance=roundrobin shun-s=0", "backoff-s patience"),
    "thin-lines": ("backoff-s=1 stride=3 margin-ms=10 stale-ms=350 timeout-ms=60 delay-ms=5",
                   "backoff-s patience")}
# On an ample pool, what is best in a short run may clog a cell or a line in a long one. So these
# meet the best so far in whole runs of two more seeds.
FINALISTS = ["margin-ms=10 stale-ms=350 delay-ms=5 backoff-s=1",
             "margin-ms=10 stale-ms=350 batch=4 backoff-s=3 uploads=1",
             "margin-ms=10 stale-ms=300 delay-ms=5 backoff-s=1 balance=roundrobin",
             "stride=3.5 stale-ms=350 backoff-s=3 balance=roundrobin",
             "stride=3.5 stale-ms=350 backoff-s=1 patience=4 batch=4 timeout-ms=60 uploads=1",
             "stride=4 timeout-ms=20 priority=1 resend=1 batch=4 uploads=1 backoff-s=3"]
FINAL_SEEDS = (102, 103)
LAST_KNOBS = "backoff-s patience stale-ms stride"
# The one setting for all cases is tuned on these.
TYPICAL = ["estate", "short-pool", "all-lines-thin", "zone", "relay-cut-zone"]
TYPICAL_KNOBS = "shun-s stride margin-ms timeout-ms priority uploads"

tried: dict[tuple[str, str], Figures] = {}


def flags_of(setting: Setting) -> str:
    return " ".join(f"{name}={value}" for name, value in setting.items())


def merit(case: str, setting: Setting) -> float:
    """A case such as "estate/102" is a whole run of that seed."""
    key = case, flags_of(setting)
    if key not in tried:
        name, _, seed = case.partition("/")
        scenario = CASES[name](seed=int(seed or SEED))
        tried[key] = run_peer(key[1], edited(scenario, shorten) if case in ESTATES else scenario)
    figures = tried[key]
    return figures["metres_per_server_s"] * (1 - STOP_COSTS_M * figures["stops_per_100m"] / 100)


def best_tried(case: str) -> Setting:
    return max((setting_of(flags) for of, flags in list(tried) if of == case),
               key=partial(merit, case))


def ranked_in_whole_runs(machine: ThreadPoolExecutor, case: str,
                         settings: list[Setting]) -> list[Setting]:
    runs = [[machine.submit(merit, f"{case}/{seed}", setting) for seed in FINAL_SEEDS]
            for setting in settings]
    merits = [mean(run.result() for run in seeds) for seeds in runs]
    return sorted(settings, key=lambda setting: -merits[settings.index(setting)])


def climb(setting: Setting, knobs: str, score: Callable[[Setting], float]) -> Setting:
    """Turns each knob up, or else down, for as long as that gains."""
    for knob in knobs.split():
        values, before = KNOBS[knob], setting[knob]
        at = values.index(before)
        for side in (values[at + 1:], values[:at][::-1]):
            for value in side:
                if score(setting | {knob: value}) <= score(setting):
                    break
                setting = setting | {knob: value}
            if setting[knob] != before:
                break
    return setting


def tune(machine: ThreadPoolExecutor) -> dict[str, Setting]:
    def search(case: str, start: Setting, knobs: str) -> Setting:
        return climb(start, knobs, partial(merit, case))

    first = {case: machine.submit(search, case, START, knobs)
             for case, knobs in FIRST_SEARCHES.items()}
    later = {case: machine.submit(lambda *job: search(job[0], first[job[1]].result(), job[2]),
                                  case, start, knobs)
             for case, (start, knobs) in LATER_SEARCHES.items()}
    best = {case: done.result() for case, done in (first | later).items()}

    def overall(setting: Setting) -> float:
        return mean(machine.map(lambda case: merit(case, setting) / merit(case, best[case]),
                                TYPICAL))

    common = climb(max((best[case] for case in TYPICAL), key=overall), TYPICAL_KNOBS, overall)
    leaps = machine.map(lambda case: search(case, common | setting_of(LEAPS[case][0]),
                                            LEAPS[case][1]), LEAPS)
    best |= {case: max(best[case], leap, key=partial(merit, case))
             for case, leap in zip(LEAPS, leaps)}
    rivals = [common, *(best[case] | {"shun-s": "5"} for case in ("short-pool", "all-lines-thin"))]
    common = climb(max(rivals, key=overall), LAST_KNOBS, overall)
    for settings in ({case: best.get(case, best["no-fault"]) for case in CASES},
                     dict.fromkeys(CASES, common)):
        list(machine.map(merit, settings, settings.values()))
    best = {case: best_tried(case) for case in CASES}
    finalists = [best["estate"], *(START | setting_of(flags) for flags in FINALISTS)]
    for case in ("estate", "thin-lines"):
        finalists = ranked_in_whole_runs(machine, case, finalists)[:2]
        best[case] = finalists[0]
    return {"all": common} | best


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--jobs", type=int, default=1)
    for row in csv.DictReader(TABLE.read_text().splitlines() if TABLE.exists() else []):
        flags = flags_of({name: row[name] for name in START})
        tried[row["case"], flags] = {name: float(row[name]) for name in FIGURES}
    with ThreadPoolExecutor(parser.parse_args().jobs) as machine:
        chosen = {case: flags_of(setting) for case, setting in tune(machine).items()}
    SETTINGS.write_text(json.dumps(chosen, indent=1) + "\n")
    with TABLE.open("w") as table:
        print("case", *START, *FIGURES, sep=",", file=table)
        for (case, flags), figures in sorted(tried.items()):
            print(case, *(flag.split("=")[1] for flag in flags.split()),
                  *(f"{figures[name]:.7g}" for name in FIGURES), sep=",", file=table)


if __name__ == "__main__":
    main()
