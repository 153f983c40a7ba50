#!/usr/bin/env python3
"""Writes the scenario of one vendor's estate: many small places, and GPUs in three zones.

    bench/estate.py                     # a twentieth: 399 robots at 101 places, on 27 GPUs
    bench/estate.py --times 20 --pod 8  # the whole: 7,980 robots at 2,020 places, on 540 GPUs
    bench/estate.py --relays mixed      # places of 25 or 100 robots have relays of their own
    bench/estate.py --fault zone        # a zone is cut off, with its hubs, from 30 to 50 s

Targets are set on it, so change none of its numbers.
"""

import argparse
import random

from region import GPU, Table, as_scenario

ZONES = ["za", "zb", "zc"]
TOWN = 40  # Robots on a mobile network.
SIZES = [1] * 45 + [2] * 30 + [4] * 18 + [8] * 4 + [25] * 2 + [100, TOWN]
# The rates in Mbit/s from which a place of each size draws its line.
LINES = {1: [5, 10, 10, 20, 20, 50], 2: [5, 10, 10, 20, 20, 50], 4: [10, 20, 20, 50], 8: [20, 50]}
MOBILE = {"cells": 20, "crowded_cells": 0, "mbit_s": [20, 15, 12, 12, 8, 5], "access_ms": 0,
          "burst_ms": 1, "busy": 0, "collisions": 0, "marks": False, "delay_ms": 12,
          "roam_every_m": 100, "roam_ms": [50, 50, 100, 150, 1000], "fade_every_s": 30,
          "fade_ms": 80, "queue_ms": 1000}
FAULT_SPELL = {"at_s": 30, "for_s": 20}


def robots_of(size: int, dice: random.Random) -> Table:
    board: Table = {"camera_fps": round(dice.uniform(14.9, 15.1), 2), "camera_ms": 40,
                    "sync_ms": 10, "frame_kb": 24, "delay_ms": 2, "jitter_ms": 2,
                    "trip_m": [30, 70], "mid_cycle": True, "dwell_s": [10, 40]}
    if size <= 2:
        return board | {"trip_m": [8, 30], "dwell_s": [5, 25], "camera_ms": 90}
    return board if size == TOWN else board | {"views": 2, "views_lead_ms": 5, "frame_kb": 16}


def add_zones(tables: dict[str, list[Table]], hubs: int, gpus: int, pod: int) -> None:
    for number, zone in enumerate(ZONES):
        tables["places"].append({"name": zone, "relays": hubs})
        tables["paths"] += [{"between": [zone, other], "round_trip_ms": 18, "jitter_ms": 1}
                            for other in ZONES[number + 1:]]
        group: Table = {"name": f"{zone}-g", "place": zone, "count": len(range(number, gpus, 3))}
        tables["servers"].append(group | GPU | ({"pod": pod} if pod > 1 else {}))


def add_place(tables: dict[str, list[Table]], place: str, size: int, relays: int,
              dice: random.Random) -> int:
    """Returns its line's rate."""
    line = dice.choice(LINES[size]) if size in LINES else 100 if size == 25 else 300
    queue_ms, near_ms, home = dice.choice([50, 100, 200]), dice.randint(8, 35), dice.randrange(3)
    loss = 0.005 if dice.random() < 0.1 else 0.0005
    dice.random()  # The targets were set with this draw.
    tables["places"].append({"name": place, "relays": relays,
                             "line_mbit_s": 0 if size == TOWN else line, "line_queue_ms": queue_ms})
    tables["paths"] += [{"between": [place, zone], "round_trip_ms": near_ms + 15 * (index != home),
                         "jitter_ms": 4, "loss": loss} for index, zone in enumerate(ZONES)]
    radio = MOBILE if size == TOWN else {"cells": max(1, size // 13), "crowded_cells": 0}
    tables["radios"].append({"name": f"{place}-w", "place": place, **radio})
    tables["robots"].append({"name": f"{place}-r", "place": place, "count": size,
                             **robots_of(size, dice)})
    return line


def scenario(times: int = 1, gpus: int | None = None, pod: int = 1, relays: str = "hubs",
             fault: str | None = None, seed: int = 1) -> str:
    dice = random.Random(11)
    tables: dict[str, list[Table]] = {
        name: [] for name in ("places", "paths", "radios", "robots", "servers", "faults")}
    add_zones(tables, 0 if relays == "sites" else 2 + times * 2 // 3, gpus or 27 * times, pod)
    for number, size in enumerate(SIZES * times):
        own = relays == "sites" or relays == "mixed" and size in (25, 100)
        line = add_place(tables, f"s{number}", size, (2 if size >= 25 else 1) if own else 0, dice)
        if fault == "thin-lines" and size != TOWN and number % 5 == 0:
            tables["faults"].append({**FAULT_SPELL, "kind": "line_rate", "target": f"s{number}",
                                     "to": max(2, line / 4)})
    if fault == "zone":
        tables["faults"].append({**FAULT_SPELL, "kind": "line_down", "target": "za"})
    return as_scenario(seed, 40, tables)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--times", type=int, default=1, help="so many twentieths")
    parser.add_argument("--gpus", type=int, help="by default, 27 for each twentieth")
    parser.add_argument("--pod", type=int, default=1, help="GPUs behind each server")
    parser.add_argument("--relays", choices=["hubs", "mixed", "sites"], default="hubs")
    parser.add_argument("--fault", choices=["zone", "thin-lines"])
    parser.add_argument("--seed", type=int, default=1)
    print(scenario(**vars(parser.parse_args())), end="")


if __name__ == "__main__":
    main()
