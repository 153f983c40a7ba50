"""Runs whole fleets as real processes, side by side: Leash, an earlier release, or a peer."""

import os
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from runs import LEASH, ROOT, audited, varied


@dataclass(frozen=True)
class Workload:
    scenario: str  # In scenarios/.
    seconds: int
    changes: dict[str, Any] = field(default_factory=dict)
    small: bool = False  # It has 100 robots or fewer, and needs about two cores.
    link_mbit_s: int = 0  # Above 0, the robots share a link of this rate.


THREE_CAMERAS = {"relays": {"count": 2}, "servers": {"count": 20},
                 "robots": {"count": 40, "frame_kb": 33, "views": 2}}
WORKLOADS = {
    "empty": Workload("empty", 54),
    "strict-board": Workload("strict-board", 72),
    "uneven": Workload("uneven", 150),
    "batching": Workload("batching", 36),
    **{f"link-{rate}": Workload("long-expiry", 40, THREE_CAMERAS, small=True, link_mbit_s=rate)
       for rate in (1000, 58, 24)},
    "far-pool": Workload("far/b-rtt-060", 45, small=True),
    "far-furthest": Workload("far/b-rtt-060", 45, {"relays": {"ride": "furthest"}}, small=True),
    "failover": Workload("failover", 80, small=True),
}


@dataclass(frozen=True)
class Trial:
    workload: str
    contender: str
    seed: int
    settings: str = ""  # Flags of build/peer, like "rate-hz=5 queue-ms=1". Empty: it is Leash.
    leash: Path = LEASH
    seconds: int = 0  # Above 0, in place of the workload's.

    def run(self) -> Any:
        load = WORKLOADS[self.workload]
        command: list[str | Path] = [self.leash, "run"]
        if self.settings:
            command = [ROOT / "build/peer", *(f"--{flag}" for flag in self.settings.split())]
        if load.link_mbit_s:
            command = [ROOT / "bench/shared-link", str(load.link_mbit_s), self.leash, *command]
        seconds = self.seconds or load.seconds
        scenario = varied(load.scenario, seed=self.seed, duration_s=seconds, **load.changes)
        return audited(f"{self.workload}-{self.contender}", command, scenario, seconds + 120)


def side_by_side(jobs: int, cores: list[int]) -> ThreadPoolExecutor:
    """Runs so many tasks at once, each on its own share of those cores."""
    shares = [cores[len(cores) * job // jobs:len(cores) * (job + 1) // jobs] for job in range(jobs)]
    return ThreadPoolExecutor(jobs, initializer=lambda: os.sched_setaffinity(0, shares.pop()))
