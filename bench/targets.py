"""The rows of bench/pacing.py: the runs that each needs, its figures, and their targets."""

import csv
import math
from collections.abc import Callable
from itertools import pairwise
from pathlib import Path
from statistics import fmean
from typing import Any, NamedTuple

from figures import having, read
from runs import ROOT, varied

Report = Any


class Figure(NamedTuple):
    name: str
    value: float
    least: float | None = None
    most: float | None = None

    def met(self) -> bool:
        return ((self.least is None or self.value >= self.least)
                and (self.most is None or self.value <= self.most))


def target_of(figure: Figure) -> str:
    bounds = [f"{sign} {bound:.4g}" for sign, bound in ((">=", figure.least), ("<=", figure.most))
              if bound is not None]
    return " ".join(bounds) + ("" if figure.met() else " MISSED")


class Row(NamedTuple):
    scenarios: list[str]
    figures: Callable[..., list[Figure]]  # From the report of each scenario.


def ratio(part: float, whole: float) -> float:
    return part / whole if whole else math.nan


def metres_against(what: str, run: Report, reference: Report, least: float) -> Figure:
    return Figure(f"metres against {what}", ratio(run["metres"], reference["metres"]), least)


def busy_slots(run: Report) -> float:
    return float(run["pool_busy"] * run["scenario"]["slots"])


def against_peer(run: Report, workload: str, peer: str, least: float) -> Figure:
    theirs = fmean([real["metres_per_server_s"]
                    for real in having(read(), case=workload, variant=peer)] or [math.nan])
    return Figure(f"metres against {peer}", run["metres_per_server_s"] / theirs, least)


def alone(scenario: str, **bounds: float | None) -> Row:
    """Keys of one report. Metres and fresh ticks have a lower bound, and the rest an upper one."""
    def figures(run: Report) -> list[Figure]:
        return [Figure(key, run[key], least=bound) if key.startswith(("metres", "fresh"))
                else Figure(key, run[key], most=bound) for key, bound in bounds.items()]
    return Row([scenario], figures)


def uneven(run: Report) -> list[Figure]:
    return [Figure("metres_per_server_s", run["metres_per_server_s"], least=0.251),
            against_peer(run, "uneven", "turns", 1.3),
            Figure("wait_max_s", run["wait_max_s"], most=20), in_vain(run)]


def struck(run: Report) -> float:
    """The fewest robots that any of the run's faults of relays struck. None would test nothing."""
    fewest = float(min(fault["robots"] for fault in run["failovers"]))
    if not fewest:
        raise SystemExit("a fault of a relay struck no robots")
    return fewest


def bad_relay(name: str, at_s: int) -> Row:
    def figures(bad: Report, dead: Report) -> list[Figure]:
        stayed_s = bad["relays"]["relays:0"]["wanting_s"] - dead["relays"]["relays:0"]["wanting_s"]
        return [metres_against("that relay dead", bad, dead, 0.95),
                Figure("wait_max_s", bad["wait_max_s"], most=round(dead["wait_max_s"] + 5, 1)),
                Figure("seconds more that its robots stay, mean",
                       stayed_s / min(struck(bad), struck(dead)))]
    kill = dict(at_s=at_s, kind="kill", target="relays:steering")
    return Row([varied(name), varied(name, faults=[kill])], figures)


def late_robots(**flaw: Any) -> Row:
    def figures(mixed: Report, healthy: Report) -> list[Figure]:
        return [metres_against("a fleet without them", mixed["groups"]["pickers"], healthy, 0.95)]
    healthy = dict(count=270)
    return Row([varied("late-robots", robots=[healthy, dict(name="late", count=130, **flaw)]),
                varied("late-robots", robots=[healthy])], figures)


def mixed_boards(run: Report) -> list[Figure]:
    error = max(abs(group["against_weight"] - 1) for group in run["groups"].values())
    return [Figure("server time, off its weight by", error, most=0.1),
            Figure("wait_max_s", run["wait_max_s"], most=45), Figure("metres", run["metres"])]


def canary(run: Report) -> list[Figure]:
    speed = {name: group["metres"] / group["wanting_s"] for name, group in run["groups"].items()}
    return [Figure("pinned robots' speed against the rest",
                   ratio(speed["canary"], speed["pickers"]), least=0.8),
            Figure("wait_max_s", run["wait_max_s"], most=25)]


def pinned_group(robots: int, servers: int) -> str:
    return varied("canary",
                  robots=[dict(count=40), dict(name="canary", count=robots, model_version="next")],
                  servers=[dict(count=20), dict(name="next", count=servers, model_version="next")])


def useless_servers(mixed: Report, useful: Report) -> list[Figure]:
    slots = mixed["scenario"]["slots"] - useful["scenario"]["slots"]
    return [metres_against("the pool without them", mixed, useful, 0.99),
            Figure("extra work, as a share of their time",
                   (busy_slots(mixed) - busy_slots(useful)) / slots, most=0.1)]


def sweep(what: str, scenarios: dict[int, str]) -> Row:
    """Each scenario should drive as far as the one before."""
    def figures(*runs: Report) -> list[Figure]:
        loss, before, after = max((1 - ratio(later["metres"], run["metres"]), step, next_step)
                                  for (step, run), (next_step, later)
                                  in pairwise(zip(scenarios, runs)))
        return [Figure(f"worst loss: {what} {before} to {after}", loss, most=0.03),
                Figure("metres, mean", fmean(run["metres"] for run in runs))]
    return Row(list(scenarios.values()), figures)


def small_fleet(robots: int, servers: int, **limits: float) -> str:
    return varied("empty", robots={"count": robots}, servers={"count": servers}, limits=limits)


def seconds_to_recover(run: Report, unharmed: Report, from_s: int) -> int:
    """The fleet has recovered once no 3 s fall short of 90% of what it drives without the fault."""
    struck(run)
    since, usual = (report["by_second"]["metres"][from_s:] for report in (run, unharmed))
    return 1 + max((second for second in range(len(since) - 2)
                    if fmean(since[second:second + 3]) < 0.9 * fmean(usual)), default=-1)


def outage(name: str, **changes: Any) -> Row:
    """Every relay is dead for 5 s."""
    back_s = 35

    def figures(run: Report, unharmed: Report) -> list[Figure]:
        since, usual = (report["by_second"]["metres"][back_s:] for report in (run, unharmed))
        return [Figure("seconds until 90% of the pace", seconds_to_recover(run, unharmed, back_s),
                       most=5),
                Figure("first 10 s against the pace", ratio(fmean(since[:10]), fmean(usual)))]
    kill = dict(at_s=back_s - 5, for_s=5, kind="kill", target="relays")
    return Row([varied(name, duration_s=55, faults=faults, **changes) for faults in ([kill], [])],
               figures)


RELAY_FAULTS: dict[str, dict[str, str]] = {
    "killed": {"kind": "kill"}, "paused": {"kind": "pause"},
    "cut from robots": {"kind": "cut", "from": "pickers"},
    "cut from servers": {"kind": "cut", "from": "pool"}}


def failover(run: Report) -> list[Figure]:
    struck(run)
    return [Figure(f"p99 ms without a lease, {how}", fault["without_lease_ms"]["p99"], most=320)
            for how, fault in zip(RELAY_FAULTS, run["failovers"])]


def takeover() -> Row:
    """The relay that steers a short pool fails, on trips too long to end meanwhile."""
    at_s = 40

    def figures(unharmed: Report, *runs: Report) -> list[Figure]:
        return [Figure(f"seconds until 90% of the pace, {how}",
                       seconds_to_recover(run, unharmed, at_s), most=2)
                for how, run in zip(RELAY_FAULTS, runs)]
    faults = [[dict(at_s=at_s, target="relays:steering", **keys)] for keys in RELAY_FAULTS.values()]
    return Row([varied("empty", duration_s=40, robots={"trip_m": [150, 200]}, faults=some)
                for some in [[], *faults]], figures)


def pair(what: str, scenario: str, reference: str, least: float) -> Row:
    return Row([scenario, reference], lambda run, other: [metres_against(what, run, other, least)])


def in_vain(run: Report) -> Figure:
    share = 1 - run["usage"]["servers"]["received_bytes"] / run["usage"]["robots"]["sent_bytes"]
    return Figure("share of robots' bytes that reach no server", share, most=0.2)


def batch(run: Report) -> list[Figure]:
    return [Figure("metres_per_server_s", run["metres_per_server_s"], least=13.5),
            Figure("wait_max_s", run["wait_max_s"], most=16), in_vain(run)]


def batches_allowed(name: str) -> Row:
    return pair("batch = 1", varied(name, servers={"batch": 16}), varied(name), 0.98)


def half_batching(rows: int) -> str:
    fast = dict(median_ms=72, tail_from_ms=93, cancel_step_ms=0, batch_cost=0.13)
    return varied("batching", servers=[dict(count=8, **fast),
                                       dict(name="batching", count=7, batch=rows, **fast)])


def serial_model(slots: int) -> str:
    return varied("empty", robots={"count": 20},
                  servers={"count": 10, "slots": slots, "runs_at_once": 1})


# The usual floor, less what journal/slack.md measured on that case.
SLACK_FLOORS = {"roaming": 0.925, "canary-short": 0.976}


def hard_case(file: Path) -> Row:
    """A site on which some release did badly, against the better release there."""
    def figures(run: Report) -> list[Figure]:
        table = (ROOT / "bench/results/hard.csv").read_text().splitlines()
        rows = [row for row in csv.DictReader(table) if row["case"] == file.stem]
        run = run["groups"].get("well", run)
        return [Figure("metres against the better release",
                       run["metres"] / max(float(row["metres"]) for row in rows),
                       least=SLACK_FLOORS.get(file.stem, 0.98)),
                Figure("wait against the better release",
                       run["wait_max_s"] / min(float(row["wait_max_s"]) for row in rows),
                       most=1.25)]
    return Row([file.read_text()], figures)


EASED = {"stop_within_m": 0.15}
EXPIRIES_MS = [500, 550, 600, 650, 700, 750, 800, 900, 1000, 1200, 1500]

ROWS: dict[str, Row] = {
    "empty": alone(varied("empty"), metres_per_server_s=0.252, wait_max_s=19, jolts_per_m=4.4),
    "strict-board": alone(varied("strict-board"),
                          metres_per_server_s=0.098, wait_max_s=34, jolts_per_m=6.5),
    "eased-empty": alone(varied("empty", limits=EASED), metres_per_server_s=0.23, wait_max_s=18,
                         jolts_per_m=1.5, unleased_share=0.333),
    "eased-strict-board": alone(varied("strict-board", limits=EASED), metres_per_server_s=0.12,
                                wait_max_s=47.8, jolts_per_m=1.8, unleased_share=0.37),
    "uneven": Row([varied("uneven")], uneven),
    "slow-relay": bad_relay("slow-relay", 25),
    "half-cut-relay": bad_relay("half-cut-relay", 20),
    "lossy-relay": bad_relay("lossy-relay", 25),
    "late-camera": late_robots(camera_ms=200),
    "late-radio": late_robots(delay_ms=100),
    "late-disk": late_robots(sync_ms=200),
    "late-model": late_robots(limits={"max_speed": 0.01}),  # Every plan exceeds that.
    "mixed-boards": Row([varied("mixed-boards")], mixed_boards),
    "canary": Row([varied("canary")], canary),
    **{f"canary-{robots}-on-{servers}": Row([pinned_group(robots, servers)], canary)
       for robots, servers in ((3, 3), (4, 5), (10, 6))},
    "useless-servers": Row([varied("useless-servers"),
                            varied("useless-servers", servers=[{"count": 50}])], useless_servers),
    **{f"sweep-servers-{accel}": sweep("servers", {
        servers: small_fleet(20, servers, max_accel=accel) for servers in range(3, 13)})
       for accel in (1.5, 0.4)},
    **{f"sweep-expiry-{accel}": sweep("expiry", {
        ms: small_fleet(40, 10, max_accel=accel, expire_after_ms=ms) for ms in EXPIRIES_MS})
       for accel in (1.5, 0.8, 0.4)},
    "expiry-1000": alone(varied("empty", limits={"expire_after_ms": 1000}),
                         metres_per_server_s=1.5, jolts_per_m=0.7),
    "ample": alone(varied("ample"), jolts_per_m=0.15, metres=None, pool_busy=None),
    "oversized": alone(varied("oversized"), metres=None, pool_busy=None),
    "outage-long-trips": outage("empty", robots={"trip_m": [150, 200]}),
    "outage-dwelling": outage("empty", robots={"trip_m": [5, 25], "dwell_s": [10, 40]}),
    "outage-busy-pool": outage("long-expiry"),
    "in-step": pair("empty", varied("in-step"), varied("empty"), 0.86),

    "failover": Row([varied("failover")], failover),
    "takeover": takeover(),
    "long-expiry": alone(varied("long-expiry"), fresh_share=None),
    "long-expiry-140": alone(varied("long-expiry-140"), fresh_share=None),
    "real-board": alone(varied("real-board"), metres=None, stops_per_100m=None),
    "weights": Row([varied("weights")], lambda run: [
        Figure(f"server time against weight, {name}", group["against_weight"])
        for name, group in run["groups"].items()]),
    "lossy": pair("empty", varied("lossy"), varied("empty"), 0.96),
    **{name: pair("pool-180", varied(name), varied("pool-180"), 0.96)
       for name in ("slow-servers", "wrong-servers")},

    "batch": Row([varied("batching")], batch),
    **{f"batch-cost-{cost}": alone(varied("batching", servers={"batch_cost": cost}),
                                   metres_per_server_s=None, wait_max_s=None)
       for cost in (0.26, 0.47)},
    "batch-40-servers": alone(varied("batching", servers={"count": 40}), fresh_share=0.95),
    "batch-31-servers": alone(varied("batching", servers={"count": 31}), fresh_share=0.89),
    "batch-27-servers": alone(varied("batching", servers={"count": 27}), fresh_share=None),
    "batch-long-expiry": alone(varied("batching", limits={"expire_after_ms": 1500},
                                      servers={"count": 4, "batch_cost": 0.26}),
                               metres_per_server_s=30.6, wait_max_s=16),
    "batch-dynamic": alone(varied("batching",
                                  servers={"batch": 1, "slots": 32, "dynamic_batch": 16}),
                           metres_per_server_s=None, wait_max_s=None),
    "batch-serial-model": pair("slots = 1", serial_model(8), serial_model(1), 0.9),
    "batch-mixed": pair("batch = 1", half_batching(16), half_batching(1), 0.98),
    **{f"batch-{name}": batches_allowed(name)
       for name in ("empty", "strict-board", "uneven", "real-board", "ample")},

    **{f"hard-{file.stem}": hard_case(file) for file in sorted((ROOT / "bench/hard").iterdir())},
}
