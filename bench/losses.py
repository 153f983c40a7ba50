#!/usr/bin/env python3
"""Tells where a run's unplanned ticks, jolts and stops come from, by kind of place and by cause.

    bench/estate.py --pod 10 >estate.toml && leash sim estate.toml --out run
    bench/losses.py run [run2 ...]

A gap is a run of ticks on a trip that no plan drove. Its cause is read from the frames of the
plans before and after it, and from what became of the frames between those.
"""

import argparse
import csv
import statistics
import subprocess
import tempfile
import tomllib
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import groupby
from pathlib import Path

LEASH = Path(__file__).resolve().parent.parent / "build" / "leash"
TICK_US = 20_000
LONG_US = 1_500_000  # Longer than any roam.
SHORT_US = 60_000    # Less than a frame.


@dataclass
class Row:
    run_us: int
    t_us: int
    speed: float
    frame: int  # 0: no plan drove it.
    trip: str


def table(folder: Path, name: str) -> Iterator[dict[str, str]]:
    with open(folder / f"{name}.csv") as file:
        yield from csv.DictReader(file)


def gaps_of(rows: list[Row], captured: dict[int, int], answered: set[int],
            sent: set[int]) -> Iterator[tuple[str, list[Row]]]:
    starts: dict[int, int] = {}
    for row in rows:
        if row.frame:
            starts.setdefault(row.frame, row.t_us - captured[row.frame])
    usual_us = statistics.median(starts.values() or [0])
    for trip, ticks in groupby(rows, lambda row: row.trip):
        runs = [list(run) for _, run in groupby(ticks, lambda row: row.frame == 0)]
        for at, gap in enumerate(runs):
            if not trip or gap[0].frame:
                continue
            length_us = TICK_US * len(gap)
            if at == 0:
                yield "a trip's first plan" if length_us < LONG_US else "no turn", gap
                continue
            before = runs[at - 1][-1].frame
            after = runs[at + 1][0].frame if at + 1 < len(runs) else before
            between = set(range(before + 1, after))
            late_us = starts[after] - usual_us
            if length_us >= LONG_US:
                yield "no turn", gap
            elif between & sent:
                yield "a plan was lost, or too late", gap
            elif between & answered:
                yield "an answer was too late for the hub", gap
            elif late_us >= length_us:
                yield "the next plan was slow", gap
            elif length_us - late_us <= SHORT_US:
                yield "the stride was too long", gap
            else:
                yield "a frame was lost or refused", gap


def count(run: Path, sums: dict[tuple[str, str], Counter[str]]) -> None:
    scenario = tomllib.loads((run / "records" / "scenario.toml").read_text())
    sizes = {group["name"]: group["count"] for group in scenario["robots"]}
    from_us = 1e6 * scenario["warmup_s"]
    until_us = from_us + 1e6 * scenario["duration_s"]
    rows: dict[str, list[Row]] = defaultdict(list)
    captured: dict[str, dict[int, int]] = defaultdict(dict)
    frames: dict[tuple[str, str], set[int]] = defaultdict(set)
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch) / "tables"
        subprocess.run([LEASH, "export", run, "--csv", folder], check=True, capture_output=True)
        for one in table(folder, "motors"):
            frame = int(one["frame"]) if one["source"] == "plan" else 0
            rows[one["robot"]].append(
                Row(int(one["run_us"]), int(one["t_us"]), float(one["v"]), frame, one["trip"]))
        for one in table(folder, "frames"):
            captured[one["robot"]][int(one["frame"])] = int(one["t_us"])
        for name in ("answers", "plans"):
            for one in table(folder, name):
                frames[name, one["robot"]].add(int(one["frame"]))
    for robot, own in rows.items():
        place = f"{sizes[robot.split(':')[0]]:>3} robots at a place"
        for key in (("place", place), ("all", "all")):
            sums[key]["ticks"] += sum(bool(r.trip) and from_us <= r.run_us < until_us for r in own)
        for cause, gap in gaps_of(own, captured[robot], frames["answers", robot],
                                  frames["plans", robot]):
            gap = [row for row in gap if from_us <= row.run_us < until_us]
            moved = bool(gap) and gap[0].speed > 0
            for key in (("place", place), ("cause", cause), ("all", "all")):
                sums[key].update(unplanned=len(gap), brakes=moved,
                                 stops=moved and gap[-1].speed == 0,
                                 waits=TICK_US * len(gap) >= LONG_US)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("runs", type=Path, nargs="+")
    sums: dict[tuple[str, str], Counter[str]] = defaultdict(Counter)
    for run in parser.parse_args().runs:
        count(run, sums)
    whole = sums["all", "all"]
    print("| | unplanned, % of all ticks | fresh | gaps while moving | stops | gaps over 1.5 s |")
    print("| --- " * 6 + "|")
    for (_, name), one in sorted(sums.items()):
        fresh = f"{1 - one['unplanned'] / one['ticks']:.3f}" if one["ticks"] else ""
        print(f"| {name.strip()} | {100 * one['unplanned'] / whole['ticks']:.2f} | {fresh} | "
              f"{one['brakes']} | {one['stops']} | {one['waits']} |")


if __name__ == "__main__":
    main()
