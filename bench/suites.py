"""The simulated runs behind docs/performance.md."""

import math
import tomllib
from collections.abc import Callable, Iterator
from functools import partial
from statistics import fmean, quantiles
from typing import Any, NamedTuple

import estate
import region
import warehouses
from figures import failover_figures
from runs import LEASH, audited, to_toml, varied


class Case(NamedTuple):
    name: str
    variant: str
    seed: int
    run: Callable[[], Any]
    more: Callable[[Any], dict[str, float]] = failover_figures  # From the report.


BASES: dict[str, dict[str, Any]] = {
    "deadlines": {}, "keeper": {"robots": {"base": "keeper"}},
    "stamped": {"robots": {"base": "stamped", "limits": {"base_timeout_ms": 50}}}}
EASED = {"limits": {"stop_within_m": 0.15}}
VARIANTS: dict[str, dict[str, Any]] = {
    "empty": BASES | {"eased": EASED, "patient": {"relays": {"max_wait_s": 30}}},
    "strict-board": BASES | {"eased": EASED},
    "batching": BASES | {"unnamed": {"servers": {"names_loads": False}}},
    "uneven": {"deadlines": {}}}
RADIOS = ["everyday", "batching", "batching-38", "heartbeats", "cameras", "cameras-batching"]
FAR = ["a-gpus-08", "b-rtt-030", "b-rtt-030-jit2", "b-rtt-030-jit2-loss", "b-rtt-060"]
STRUCK = {"line": "site-0", "thin-line": "site-1", "radios": "site-0", "relays": "site-1",
          "burst": "site-1"}
ENOUGH = 0.95  # The fresh share at which a pool drives the whole fleet.


def simulate(scenario: str, cores: int = 1) -> Any:
    return audited("figure", [LEASH, "sim", "--twins", "none", "--jobs", str(cores)], scenario)


def of_file(name: str, seed: int, **changes: Any) -> Callable[[], Any]:
    return partial(simulate, varied(name, seed=seed, **changes))


def metres(report: Any) -> dict[str, float]:
    return {"metres": report["metres"]}


def bases(seeds: list[int]) -> Iterator[Case]:
    return (Case(name, variant, seed, of_file(name, seed, **changes)) for seed in seeds
            for name, variants in VARIANTS.items() for variant, changes in variants.items())


def radios(seeds: list[int]) -> Iterator[Case]:
    for seed in seeds:
        for name in RADIOS:
            yield Case(name, "private", seed, of_file(f"radio/{name}", seed, radios=[]))
            yield Case(name, "shared", seed, of_file(f"radio/{name}", seed))


def far(seeds: list[int]) -> Iterator[Case]:
    return (Case(name, "", seed, of_file(f"far/{name}", seed), metres)
            for seed in seeds for name in FAR)


def failover(seeds: list[int]) -> Iterator[Case]:
    return (Case("failover", "", seed, of_file("failover", seed)) for seed in seeds)


def sites(_: list[int]) -> Iterator[Case]:
    for site in (*range(1, 121), *range(241, 361)):
        text = warehouses.scenario(site)
        yield Case(str(site), "1 to 120" if site <= 120 else "241 to 360",
                   tomllib.loads(text)["seed"], partial(simulate, text), metres)


def fewest_servers(model_ms: int, expiry_ms: int, batch: int) -> int:
    """With no idle slot, no slow call, and each plan driving from its arrival to its expiry."""
    board_ms = 65  # The camera, the radio both ways, and the disk.
    calls = {rows: model_ms * (1 + 0.13 * (rows - 1)) for rows in range(1, batch + 1)}
    return math.ceil(400 * ENOUGH * min(ms / rows / (expiry_ms - board_ms - ms)
                                        for rows, ms in calls.items() if board_ms + ms < 500))


def smallest_pool(model_ms: int, expiry_ms: int, batch: int, seed: int) -> Any:
    """The report of a pool that is just enough, to 4%, or else of the largest that was tried."""
    def run(servers: int) -> Any:
        return of_file("batching", seed, duration_s=60, limits={"expire_after_ms": expiry_ms},
                       servers={"count": servers, "median_ms": model_ms, "batch": batch,
                                "tail_from_ms": round(model_ms * 93 / 72)})()
    short = fewest_servers(model_ms, expiry_ms, batch)
    enough = min(3000, math.ceil(2.5 * fewest_servers(model_ms, expiry_ms, 1)))
    best = run(enough)
    while best["fresh_share"] >= ENOUGH and enough > max(short + 1, 1.04 * short):
        middle = (short + enough) // 2
        if (report := run(middle))["fresh_share"] >= ENOUGH:
            enough, best = middle, report
        else:
            short = middle
    return best


def pools(seeds: list[int]) -> Iterator[Case]:
    return (Case(str(model_ms), f"{expiry_ms} {batch}", seeds[0],
                 partial(smallest_pool, model_ms, expiry_ms, batch, seeds[0]),
                 lambda report: {"servers": report["scenario"]["slots"]})
            for model_ms in (350, 150, 72) for expiry_ms in (500, 1500) for batch in (1, 16)
            if (model_ms, expiry_ms, batch) != (350, 500, 16))


def by_site(report: Any) -> dict[str, float]:
    places = report["places"]
    return {"worst_fresh": min(place["fresh_share"] for place in places.values()),
            "worst_jolts": max(place["jolts_per_m"] for place in places.values()),
            **metres(report),
            **{site: places[site]["metres"] for site in sorted(set(STRUCK.values()))}}


def by_place(report: Any) -> dict[str, float]:
    """The fresh share of the worst place, and of the one at the 5th percentile."""
    shares = [place["fresh_share"] for place in report["places"].values()
              if place["fresh_share"] is not None]
    return {"worst_fresh": min(shares), "p5": quantiles(shares, n=20, method="inclusive")[0]}


def around_cut(report: Any) -> dict[str, float]:
    """The pace from the third second of the estate's fault, over that of the 10 s before it."""
    begins, ends = estate.FAULT_SPELL["at_s"], sum(estate.FAULT_SPELL.values())
    by_second = report["by_second"]["metres"]
    return by_place(report) | {
        "pace": fmean(by_second[begins + 2:ends]) / fmean(by_second[begins - 10:begins])}


def twentieth(seeds: list[int]) -> Iterator[Case]:
    return (Case(fault or "none", "", seed,
                 partial(simulate, estate.scenario(pod=10, fault=fault, seed=seed)), around_cut)
            for seed in seeds for fault in (None, "zone", "thin-lines"))


def pods(seeds: list[int]) -> Iterator[Case]:
    return (Case(name, str(gpus), seed, partial(simulate, region.scenario(
        small=name == "small", tenth=name == "tenth", gpus=gpus, pod=10, seed=seed).replace(
            "duration_s = 60", "duration_s = 30")), by_place)
        for seed in seeds for name, gpus in (("small", 50), ("small", 40), ("tenth", 60)))


def whole(seeds: list[int]) -> Iterator[Case]:
    """Each run takes over half an hour of one core."""
    for seed in seeds:
        yield Case("estate", "540", seed,
                   partial(simulate, estate.scenario(20, pod=8, seed=seed), cores=4), by_place)
        yield Case("region", "600", seed,
                   partial(simulate, region.scenario(pod=10, seed=seed), cores=4), by_place)


def burst(seed: int) -> str:
    """Each site reserves three quarters of its share, and the second's robots grow fourfold."""
    keys = tomllib.loads(region.scenario(tenth=True, seed=seed))

    def count(kind: str, place: str | None = None) -> int:
        return sum(group["count"] for group in keys[kind] if place in (None, group["place"]))
    for place in keys["places"]:
        if share := count("servers") * count("robots", place["name"]) / count("robots"):
            own = count("servers", place["name"])
            place |= {"planned_slots": 1.25 * share - own,
                      "reserved_slots": round(0.75 * (share - own))}
    keys["robots"] += [group | {"name": f"more-{group['name']}", "count": 3 * group["count"],
                                "start_at_s": region.FAULT_SPELL["at_s"], "radios": []}
                       for group in keys["robots"] if group["place"] == STRUCK["burst"]]
    keys["faults"] = [{"kind": "drain", "target": group["name"],
                       "at_s": sum(region.FAULT_SPELL.values())}
                      for group in keys["robots"] if "start_at_s" in group]
    return "".join(f"{key} = {to_toml(value)}\n" for key, value in keys.items())


def around_fault(report: Any) -> dict[str, float]:
    begins, ends = region.FAULT_SPELL["at_s"], sum(region.FAULT_SPELL.values())
    by_second = report["by_second"]["metres"]
    return by_site(report) | {"during": sum(by_second[begins + 2:ends]),
                              "after": sum(by_second[ends + 5:ends + 10])}


def faults(seeds: list[int]) -> Iterator[Case]:
    scenarios = {fault or "none": region.scenario(tenth=True, seed=seeds[0], fault=fault)
                 for fault in (None, *region.FAULTS)} | {"burst": burst(seeds[0])}
    return (Case(name, "", seeds[0], partial(simulate, text), around_fault)
            for name, text in scenarios.items())


SUITES: dict[str, Callable[[list[int]], Iterator[Case]]] = {
    "whole": whole, "twentieth": twentieth, "pods": pods, "bases": bases, "far": far,
    "failover": failover, "faults": faults, "pools": pools, "radios": radios, "sites": sites}
