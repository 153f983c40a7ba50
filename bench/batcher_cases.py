"""The cases on which Leash is set beside the simulated peer, and one audited run of each."""

import hashlib
import json
import tomllib
from collections.abc import Callable
from functools import cache, partial
from pathlib import Path
from typing import Any

import estate
import faults
from runs import FOLDERS, ROOT, audited, to_toml

PEER = ROOT / "build/batcher-peer"
SETTINGS = ROOT / "bench/results/batcher_settings.json"
POD = 10  # Both contenders get the same pods: 6 to 9 GPUs in these cases.
FIGURES = ("metres_per_server_s", "fresh_share", "jolts_per_m", "stops_per_100m", "wait_max_s",
           "broken_promises")
Figures = dict[str, float]


def edited(scenario: str, edit: Callable[[Any], None]) -> str:
    keys = tomllib.loads(scenario)
    edit(keys)
    return "".join(f"{key} = {to_toml(value)}\n" for key, value in keys.items())


def thin_every_line(keys: Any) -> None:
    """As the fault `thin-lines` does to a fifth of them for 20 s."""
    for place in keys["places"]:
        if place.get("line_mbit_s"):
            place["line_mbit_s"] = max(2, place["line_mbit_s"] / 4)


def site(case: faults.Case, made: list[Any], seed: int) -> str:
    return faults.scenario(case, seed, POD, made)


twentieth = partial(estate.scenario, pod=POD)
ESTATES: dict[str, Callable[..., str]] = {
    "estate": twentieth,
    "short-pool": partial(twentieth, gpus=18),
    "shorter-pool": partial(twentieth, gpus=12),
    "thin-lines": partial(twentieth, fault="thin-lines"),
    "all-lines-thin": lambda seed: edited(twentieth(seed=seed), thin_every_line),
    "zone": partial(twentieth, fault="zone")}
SITES: dict[str, Callable[..., str]] = {
    "no-fault": partial(site, faults.CASES["relay-kill"], []),
    **{name: partial(site, case, case.faults) for name, case in faults.CASES.items()}}
CASES = ESTATES | SITES


@cache
def digest(program: Path) -> str:
    return hashlib.sha256(program.read_bytes()).hexdigest()


def measure(program: Path, flags: list[str], scenario: str) -> Figures:
    """A simulated run repeats exactly, so its figures are kept until the program changes."""
    key = hashlib.sha256(repr((digest(program), flags, scenario)).encode()).hexdigest()
    kept = FOLDERS / f"batcher-figures/{key}.json"
    if not kept.exists():
        report = audited("batcher", [program, *flags], scenario)
        kept.parent.mkdir(exist_ok=True)
        kept.write_text(json.dumps({name: report[name] or 0 for name in FIGURES}))
    figures: Figures = json.loads(kept.read_text())
    return figures


def run_leash(leash: Path, scenario: str) -> Figures:
    return measure(leash, ["sim", "--jobs=1", "--twins=none"], scenario)


def run_peer(settings: str, scenario: str) -> Figures:
    """`settings` are flags, such as "stride=4 priority=1"."""
    return measure(PEER, [f"--{flag}" for flag in settings.split()], scenario)


def shorten(keys: Any) -> None:
    """For tuning. Robots are up to speed after 8 s, and faults last half of the time measured."""
    keys.update(warmup_s=8, duration_s=12)
    for fault in keys.get("faults", []):
        fault.update(at_s=11, for_s=6)
