#!/usr/bin/env python3
"""Measures what each fault costs a site that rides smoothly, against the targets.

    bench/faults.py --seeds 11 12 13 14                 # every case, with pods
    bench/faults.py line-100ms relay-kill --pod 1 --real

The site has 200 robots, of which about 130 move, on 16 Wi-Fi cells and two relays. Its 13 GPUs are
in two zones, 8 and 14 ms away. Each fault is set against the same seed without it. Roams and fades
would hide a fault, so only the cases with no fault have them.

Targets are set on it, so change none of its numbers.
"""

import argparse
import csv
import subprocess
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from statistics import mean, quantiles
from typing import Any

from region import ROBOT, Table, gpus_at
from runs import LEASH, audited, to_toml

BEGINS_S = 16
TICK_S = 0.02
RELAY = "relays:steering:0"
ZONES = {"a": 8, "b": 14}
POOLS = ["a-gpus", "b-gpus"]
ROBOTS = ["s0-pickers", "s0-runners"]


def fault(kind: str, target: str, after_s: int = 0, **keys: Any) -> Table:
    return {"kind": kind, "target": target, "at_s": BEGINS_S + after_s} | keys


def cut_from(groups: list[str]) -> list[Table]:
    return [fault("cut", RELAY) | {"from": group} for group in groups]


def in_turn(targets: list[str], apart_s: int, down_s: int) -> list[Table]:
    return [fault("drain", target, turn * apart_s, for_s=down_s)
            for turn, target in enumerate(targets)]


@dataclass(frozen=True)
class Case:
    target: str  # Metres lost, or else jolts a metre and stops in 100 m.
    faults: list[Table] = field(default_factory=list)
    gaps_s: int = 2  # For how long after the fault begins a gap counts as its doing.
    run_s: int = 12
    gpus: int = 13


CASES = {
    "line-100ms": Case("15", [fault("line_down", "s0", for_s=0.1)]),
    "relay-kill": Case("6", [fault("kill", RELAY)]),
    "relay-pause": Case("6", [fault("pause", RELAY, for_s=3)], 10),
    "relay-drain": Case("2", [fault("drain", RELAY)]),
    "relays-roll": Case("5", in_turn(["s0-relays:0", "s0-relays:1"], 5, 2), 10),
    "relay-cut-robots": Case("8", cut_from(ROBOTS)),
    "relay-cut-zone": Case("30", cut_from(["a-gpus"]), 8),
    "loss-3": Case("7", [fault("link", pool, loss=0.03) for pool in POOLS], 10),
    "gpu-kill": Case("6", [fault("kill", "a-gpus:0")]),
    "gpu-hang": Case("6", [fault("slow", "a-gpus:0", factor=100)]),
    "gpus-roll": Case("40", in_turn([f"a-gpus:{n}" for n in range(7)]
                                    + [f"b-gpus:{n}" for n in range(6)], 2, 1), 26, 30),
    "plus-40ms": Case("120", [fault("link", pool, delay_ms=20) for pool in POOLS], 10),
    "cold-start": Case("540", [fault("power_loss", group, for_s=1)
                               for group in ["s0-relays", *POOLS, *ROBOTS]], 15, 24),
    "everyday": Case("0.11, 0.7", run_s=28),
    "spare-gpus": Case("0.05, 0.5", run_s=28, gpus=24),
}


def scenario(case: Case, seed: int, pod: int, faults: list[Table]) -> str:
    calm = {"roam_every_m": 0, "fade_every_s": 0} if case.faults else {}
    robot = {"place": "s0", "camera_ms": 40} | ROBOT
    tables: dict[str, list[Table]] = {
        "places": [*({"name": zone, "relays": 0} for zone in ZONES),
                   {"name": "s0", "relays": 2, "line_mbit_s": 500, "shares_servers": False}],
        "servers": [gpus_at(zone, count) | ({"pod": pod} if pod > 1 else {})
                    for zone, count in zip(ZONES, [(case.gpus + 1) // 2, case.gpus // 2])],
        "paths": [{"between": ["s0", zone], "round_trip_ms": ms, "jitter_ms": 2, "loss": 0.0002}
                  for zone, ms in ZONES.items()],
        "radios": [{"name": "s0-wifi", "place": "s0", "cells": 16, "crowded_cells": 0} | calm],
        "robots": [
            robot | {"name": "s0-runners", "count": 20, "weight": 4, "camera_fps": 15.04},
            robot | {"name": "s0-pickers", "count": 180, "dwell_s": [24, 70], "camera_fps": 14.97}],
        "faults": faults}
    keys = {"seed": seed, "warmup_s": BEGINS_S - 2, "duration_s": case.run_s + 2} | tables
    return "".join(f"{key} = {to_toml(value)}\n" for key, value in keys.items())


@dataclass
class Gap:
    """A time in mid-trip with no lease."""
    robot: str
    began: float
    ended: float = 0
    rested: bool = False


@dataclass
class Ride:
    """What the motors did, by quarter of a second."""
    wanting_s: dict[int, float] = field(default_factory=lambda: defaultdict(float))
    metres: dict[int, float] = field(default_factory=lambda: defaultdict(float))
    gaps: list[Gap] = field(default_factory=list)

    def pace(self, quarter: int) -> float:
        wanting_s = self.wanting_s[quarter] + self.wanting_s[quarter + 1]
        return (self.metres[quarter] + self.metres[quarter + 1]) / wanting_s if wanting_s else 0


def read_ride(out: Path) -> Ride:
    subprocess.run([LEASH, "export", out, "--csv", out / "csv"], check=True, capture_output=True)
    ride = Ride()
    # By robot and trip. Gaps count only once a trip has had a plan of its own.
    old_plans: dict[tuple[str, str], str] = {}
    led: set[tuple[str, str]] = set()
    gaps: dict[tuple[str, str], Gap] = {}
    with open(out / "csv/motors.csv") as table:
        for row in csv.DictReader(table):
            is_planned, at = row["source"] == "plan", int(row["run_us"]) / 1e6
            if not row["trip"] or (is_planned and not row["tick"]):
                continue
            trip = row["robot"], row["trip"]
            ride.wanting_s[int(4 * at)] += TICK_S
            ride.metres[int(4 * at)] += TICK_S * abs(float(row["v"]))
            old_plan = old_plans.setdefault(trip, row["frame"] if is_planned else "")
            if is_planned:
                gaps.pop(trip, None)
                if row["frame"] != old_plan:
                    led.add(trip)
            elif trip in led:
                if trip not in gaps:
                    ride.gaps.append(gaps.setdefault(trip, Gap(row["robot"], at)))
                gaps[trip].ended = at + TICK_S
                gaps[trip].rested |= row["source"] == "stop"
    return ride


def play(text: str, real: bool) -> Any:
    command = ["run"] if real else ["sim", "--jobs", "1", "--twins", "none"]
    return audited("faults", [LEASH, *command], text, read_records=read_ride)


def metres_lost(case: Case, ride: Ride, twin: Ride) -> float:
    """By pace, since a fault also changes when robots come to dwell."""
    return sum((twin.pace(quarter) - ride.pace(quarter)) * twin.wanting_s[quarter]
               for quarter in range(4 * BEGINS_S, 4 * (BEGINS_S + case.run_s) - 1))


def gaps_of(case: Case, rides: list[Ride]) -> str:
    gaps = [(number, gap) for number, ride in enumerate(rides) for gap in ride.gaps
            if gap.ended > BEGINS_S and gap.began < BEGINS_S + case.gaps_s]
    rested = {(number, gap.robot) for number, gap in gaps if gap.rested}
    lengths = [0, 0, *(1000 * (gap.ended - gap.began) for _, gap in gaps)]
    return (f"{len(rested) / len(rides):.1f} | "
            f"{quantiles(lengths, n=100, method='inclusive')[-1]:.0f}, {max(lengths):.0f}")


def figures(case: Case, reports: list[Any], twins: list[Any]) -> str:
    if not case.faults:
        jolts, stops = (mean(report[key] for report in reports)
                        for key in ("jolts_per_m", "stops_per_100m"))
        return f"{jolts:.3f}, {stops:.2f} | {case.target} | |"
    rides = [report["records"] for report in reports]
    lost = [metres_lost(case, ride, twin["records"]) for ride, twin in zip(rides, twins)]
    return (f"{mean(lost):.1f} ({min(lost):.0f} to {max(lost):.0f}) | {case.target} | "
            + gaps_of(case, rides))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3, 4])
    parser.add_argument("--pod", type=int, default=10, help="the most GPUs behind one server")
    parser.add_argument("--real", action="store_true",
                        help="as real processes, one run at a time; needs eight idle cores")
    parser.add_argument("--jobs", type=int)
    options = parser.parse_args()
    if unknown := set(options.cases) - set(CASES):
        parser.error(f"no such case: {', '.join(sorted(unknown))}")
    texts = {name: [[scenario(case, seed, options.pod, faults) for seed in options.seeds]
                    for faults in (case.faults, list[Table]())]
             for name, case in CASES.items() if name in (options.cases or CASES)}
    with ProcessPoolExecutor(1 if options.real else options.jobs) as pool:
        each = dict.fromkeys(text for pair in texts.values() for side in pair for text in side)
        runs = {text: pool.submit(play, text, options.real) for text in each}
        print("| case | metres lost, or jolts and stops | target | robots brought to rest "
              "| gaps: p99 and worst, ms |\n" + "| --- " * 5 + "|")
        for name, pair in texts.items():
            reports, twins = ([runs[text].result() for text in side] for side in pair)
            print(f"| `{name}` | {figures(CASES[name], reports, twins)} |", flush=True)
    return any(run.result()["broken_promises"] for run in runs.values())


if __name__ == "__main__":
    raise SystemExit(main())
