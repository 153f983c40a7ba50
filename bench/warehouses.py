"""Draws a warehouse from its number: robots, boards, servers, limits and faults.

bench/results/sites.csv holds what earlier releases did on these, so no draw may change. Numbers
above 10,000 add pins, priorities, slow zones and gentle acceleration.
"""

import math
import random
from typing import Any

from runs import to_toml

Keys = dict[str, Any]

SECOND_SET = 10_000
BOARDS: list[Keys] = [
    dict(),
    dict(delay_ms=5, jitter_ms=12, loss=0.002),
    dict(camera_ms=15, sync_ms=4, delay_ms=4, jitter_ms=6),
    dict(camera_ms=10, sync_ms=2, delay_ms=4, jitter_ms=20, loss=0.005),
    dict(camera_ms=35, sync_ms=10, delay_ms=5, jitter_ms=10, loss=0.005),
]
# The share of a pool's servers that has each pace.
MIXES: list[dict[float, float]] = [{1: 1}, {1: 0.75, 0.8: 0.25}, {1: 0.6, 0.85: 0.25, 1.2: 0.15}]


def draw_robots(rng: random.Random, count: int) -> list[Keys]:
    boards = rng.sample(BOARDS, rng.choice([1, 1, 2]))
    fps = rng.choice([15, 15, 15, 30, 10])
    work: Keys = rng.choice([{}, dict(trip_m=[4, 20], dwell_s=[5, 30])])
    runners = round(count * rng.choice([0, 0.05]))
    shift = round(count * rng.choice([0, 0, 0.3]))
    groups: list[Keys] = [dict(name="pickers", count=count - runners - shift, **work)]
    if runners:
        groups.append(dict(name="runners", count=runners, weight=5, trip_m=[30, 80]))
    if shift:
        groups.append(dict(name="shift", count=shift, start_at_s=30, in_step=True, **work))
    return [{**group, "camera_fps": fps, **rng.choice(boards)} for group in groups]


def draw_servers(rng: random.Random, robots: int, expiry_ms: int) -> list[Keys]:
    median = rng.choice([350, 350, 350, 250, 150, 72])
    batches = median <= 150 and rng.random() < 0.6
    to_cruise = median / (expiry_ms - median - 20) / (3 if batches else 1)
    count = max(3, min(300, round(robots * to_cruise * math.exp(rng.uniform(-2.3, 0.2)))))
    model: Keys = dict(sigma=rng.choice([0.08, 0.12, 0.18]),
                       tail_share=rng.choice([0.02, 0.02, 0.06]),
                       cancel_step_ms=rng.choice([0, median // 10]))
    if batches:
        model.update(batch=16, batch_cost=rng.choice([0.13, 0.26]))
    mix = rng.choice(MIXES)
    return [dict(name=name, count=max(1, round(count * share)), median_ms=round(median * pace),
                 tail_from_ms=round(1.3 * median * pace), **model)
            for name, (pace, share) in zip(["pool", "new", "old"], mix.items())]


def draw_faults(rng: random.Random) -> list[Keys]:
    kinds: list[Keys] = [
        dict(kind="kill", target="relays:0", for_s=15),
        dict(kind="kill", target="relays:1", for_s=15),
        dict(kind="pause", target="relays", for_s=0.08, every_s=7),
        dict(kind="kill", target="relays", for_s=4),
        dict(kind="kill", target="pool:30%", for_s=15),
        dict(kind="slow", target="pool", factor=rng.choice([1.3, 3]), for_s=10),
        dict(kind="cut", target="pickers:20%", for_s=0.5, every_s=6),
        dict(kind="link", target="pickers:50%", delay_ms=20, jitter_ms=60, for_s=8),
        dict(kind="disk_stall", target="pickers:10%", for_s=0.3, every_s=2),
    ]
    drawn = rng.sample(kinds, rng.choice([0, 1, 2]))
    return [dict(at_s=rng.randint(20, 55), **kind) for kind in drawn]


def add_extras(rng: random.Random, site: Keys) -> None:
    pickers, pool = site["robots"][0], site["servers"][0]
    extras = rng.sample(["pin", "priority", "slow zone", "gentle"], rng.choice([1, 1, 2]))
    if "pin" in extras:
        share = rng.choice([0.1, 0.25])
        pinned = dict(name="canary", count=math.ceil(share * pickers["count"]), model_version="v2")
        servers = max(3, round(share * sum(group["count"] for group in site["servers"])))
        site["robots"].append(pickers | pinned)
        site["servers"].append(pool | dict(name="next", count=servers, model_version="v2"))
    if "priority" in extras:
        pickers.update(weight=8, priority=1)
        site["faults"].append(dict(at_s=rng.randint(0, 40), for_s=50, kind="priority", to=8,
                                   target="pickers:10%"))
    if "slow zone" in extras:
        site["faults"].append(dict(at_s=rng.randint(0, 30), for_s=20, every_s=40,
                                   kind="speed_limit", to=rng.choice([0.2, 0.5]),
                                   target="pickers:25%"))
    if "gentle" in extras:
        site["limits"]["max_accel"] = rng.choice([0.4, 0.8])


def scenario(number: int) -> str:
    rng = random.Random(number)
    robots = round(math.exp(rng.uniform(math.log(20), math.log(500))))
    expiry_ms = rng.choice([500, 500, 500, 1000, 1500])
    site = dict(seed=number, duration_s=110, limits=dict(expire_after_ms=expiry_ms),
                relays=dict(count=rng.choice([2, 3, 3, 4, 6])), robots=draw_robots(rng, robots),
                servers=draw_servers(rng, robots, expiry_ms), faults=draw_faults(rng))
    if number > SECOND_SET:
        add_extras(rng, site)
    return "".join(f"{key} = {to_toml(value)}\n" for key, value in site.items() if value != [])
