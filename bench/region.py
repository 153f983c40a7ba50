#!/usr/bin/env python3
"""Writes the scenario of a region: many sites, and GPUs that they share across a WAN.

    bench/region.py > region.toml                    # 10,000 robots at 40 sites, and 600 GPUs
    bench/region.py --tenth --fault line > cut.toml  # 1,000 at 12 sites, and the largest is cut off
    bench/region.py --small --gpus 50 --pod 10       # 48 sites of 8 to 39 robots, on pods

docs/radios-and-places.md describes it. Targets are set on it, so change none of its numbers.
"""

import argparse
import math
import random
from typing import Any

from runs import to_toml

Table = dict[str, Any]

# How many sites have each number of robots.
WHOLE = {3000: 1, 1000: 3, 350: 6, 130: 10, 30: 20}
TENTH = {370: 1, 130: 3, 30: 8}
# Each pool's share of the GPUs, and the least and most round trip to it from a site, in ms.
POOLS = {"zone-a": (0.3, 4, 16), "zone-b": (0.3, 4, 16), "cloud": (0.2, 26, 34)}
OWNS_GPUS_OVER = 300  # Robots. Such sites divide the rest of the GPUs by their size.
# pi0.5 on an H100, by Armory's profiles.
GPU = {"batch_curve": [42.3, 56.0, 66.1, 79.3, 87.2], "median_ms": 42.3, "sigma": 0.06,
       "tail_share": 0.01, "tail_from_ms": 55, "tail_alpha": 2, "tail_cap_ms": 1500,
       "cancel_step_ms": 0}
ROBOT = {"trip_m": [40, 80], "mid_cycle": True, "views": 2, "views_lead_ms": 5, "frame_kb": 16,
         "sync_ms": 10, "delay_ms": 2, "jitter_ms": 2}
FAULTS = {"zone": ("power_loss", "zone-a-gpus"), "cloud": ("drain", "cloud-gpus"),
          "line": ("line_down", "site-0"), "thin-line": ("line_rate", "site-1"),
          "radios": ("cut", "site-0-pickers"), "relays": ("kill", "site-1-relays")}
FAULT_SPELL = {"at_s": 40, "for_s": 20}
SECOND_SPELL = {"at_s": 50, "for_s": 20}


def gpus_at(place: str, count: int) -> Table:
    return {"name": f"{place}-gpus", "place": place, "count": count} | GPU


def servers_of(sites: dict[str, int], gpus: float) -> list[Table]:
    groups = [gpus_at(pool, round(gpus * share)) for pool, (share, _, _) in POOLS.items()]
    owners = {site: robots for site, robots in sites.items() if robots > OWNS_GPUS_OVER}
    for site, robots in list(owners.items()):
        left = gpus - sum(group["count"] for group in groups)
        groups.append(gpus_at(site, round(left * robots / sum(owners.values()))))
        del owners[site]
    return groups


def paths_from(site: str, dice: random.Random) -> list[Table]:
    return [{"between": [site, pool], "round_trip_ms": dice.randint(least, most), "jitter_ms": 2,
             "loss": 0.0002} for pool, (_, least, most) in POOLS.items()]


def robots_at(site: str, robots: int, dice: random.Random) -> list[Table]:
    """A tenth are urgent and never rest. The others stand for about 44% of the time."""
    runners = round(robots / 10)
    kinds: dict[str, Table] = {"runners": {"count": runners, "weight": 4},
                               "pickers": {"count": robots - runners, "dwell_s": [24, 70]}}
    return [{"name": f"{site}-{kind}", "place": site,
             "camera_fps": round(dice.uniform(14.9, 15.1), 2), "camera_ms": dice.randint(35, 45)}
            | keys | ROBOT for kind, keys in kinds.items()]


def fault_of(name: str, sites: dict[str, int]) -> Table:
    kind, target = FAULTS[name]
    # Half a Mbit/s for each robot is about half of what the site sends.
    rate = {"to": sites[target] / 2} if kind == "line_rate" else {}
    return {"kind": kind, "target": target} | FAULT_SPELL | rate


def as_scenario(seed: int, duration_s: int, tables: dict[str, list[Table]]) -> str:
    return f"seed = {seed}\nwarmup_s = 20\nduration_s = {duration_s}\n" + "".join(
        f"\n[[{name}]]\n" + "".join(f"{key} = {to_toml(value)}\n" for key, value in table.items())
        for name, each in tables.items() for table in each)


def small_sites(count: int) -> list[int]:
    dice = random.Random(7)
    return [round(8 * 5 ** dice.random()) for _ in range(count)]


def scenario(tenth: bool = False, times: int = 1, gpus: int | None = None, seed: int = 1,
             fault: str | None = None, then: str | None = None, small: bool = False,
             pod: int = 1) -> str:
    sizes = small_sites(48 * times) if small else [
        robots for robots, count in (TENTH if tenth else WHOLE).items()
        for _ in range(count * times)]
    sites = {f"site-{number}": robots for number, robots in enumerate(sizes)}
    # Small sites own no GPUs, so the pools' shares must come to all that were asked for.
    made = sum(share for share, _, _ in POOLS.values()) if small else 1
    servers = servers_of(sites, (gpus or sum(sizes) * 6 // 100) / made)
    tables: dict[str, list[Table]] = {
        "places": [{"name": pool, "relays": 0} for pool in POOLS],
        "paths": [], "radios": [], "robots": [],
        "servers": [group | ({"pod": pod} if pod > 1 else {}) for group in servers],
        "faults": [fault_of(fault, sites)] if fault else []}
    if then:
        tables["faults"].append(fault_of(then, sites) | SECOND_SPELL)
    dice = random.Random(seed)
    for site, robots in sites.items():
        tables["places"].append({"name": site, "relays": 2 + robots // 250,
                                 "line_mbit_s": max(200, 2.5 * robots), "shares_servers": False})
        tables["radios"].append({"name": f"{site}-wifi", "place": site,
                                 "cells": math.ceil(robots / 13), "crowded_cells": 0})
        tables["paths"] += paths_from(site, dice)
        tables["robots"] += robots_at(site, robots, dice)
    return as_scenario(seed, 60, tables)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    shape = parser.add_mutually_exclusive_group()
    shape.add_argument("--tenth", action="store_true")
    shape.add_argument("--small", action="store_true")
    parser.add_argument("--times", type=int, default=1, choices=range(1, 10), metavar="1-9",
                        help="so many of every site")
    parser.add_argument("--gpus", type=int, help="by default, 6%% as many as robots")
    parser.add_argument("--pod", type=int, default=1, help="GPUs behind each server")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--fault", choices=FAULTS,
                        help="at {at_s} s, for {for_s} s".format_map(FAULT_SPELL))
    parser.add_argument("--then", choices=FAULTS,
                        help="another, at {at_s} s, for {for_s} s".format_map(SECOND_SPELL))
    print(scenario(**vars(parser.parse_args())), end="")


if __name__ == "__main__":
    main()
