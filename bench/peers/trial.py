"""One audited run of Leash or of a peer, as a row of figures."""

import csv
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1]))
from runs import LEASH, ROOT, audited, varied  # noqa: E402

RESULTS = ROOT / "bench/results"
Row = dict[str, str]

# A name in scenarios/, and keys that replace those of its tables.
WORKLOADS: dict[str, tuple[str, dict[str, Any]]] = {
    "empty": ("empty", {"duration_s": 60}),
    "empty-wait-30": ("empty", {"duration_s": 60, "relays": {"max_wait_s": 30}}),
    "empty-1500": ("empty", {"limits": {"expire_after_ms": 1500}}),
    "uneven": ("uneven", {}),
    "real-board": ("real-board", {}),
    "oversized": ("oversized", {}),
    **{f"batching-{cost}": ("batching", {"duration_s": 60, "servers": {"batch_cost": cost}})
       for cost in (0.13, 0.26, 0.47)},
}
FIGURES = {"metres": ".0f", "metres_per_server_s": ".4f", "fresh_share": ".4f",
           "stops_per_100m": ".1f", "wait_max_s": ".1f", "pool_busy": ".3f",
           "wasted_share": ".3f", "broken_promises": "d"}


@dataclass(frozen=True)
class Trial:
    workload: str
    peer: str
    # Flags of build/peer, like "rate-hz=5 tls=1". For Leash: nothing, or like "adapter=openpi".
    settings: str
    seed: int
    seconds: int | None = None  # Shortens the run, and its warm-up to 4 s.

    def scenario(self) -> str:
        name, changes = WORKLOADS[self.workload]
        keys = changes | {"seed": self.seed}
        if self.settings.startswith("adapter="):
            adapter = self.settings.removeprefix("adapter=")
            keys["servers"] = changes.get("servers", {}) | {"adapter": adapter}
        if self.seconds:
            keys |= {"duration_s": self.seconds, "warmup_s": 4}
        return varied(name, **keys)

    def command(self, folder: Path) -> list[str | Path]:
        if self.peer.startswith("leash"):
            return [LEASH, "run"]
        if "tls=1" in self.settings:
            pem = folder / "pool.pem"
            subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt",
                            "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=pool",
                            "-keyout", pem, "-out", pem], check=True, capture_output=True)
        return [ROOT / "build/peer", *(f"--pem={pem}" if flag == "tls=1" else f"--{flag}"
                                       for flag in self.settings.split())]

    def run(self) -> Row:
        with tempfile.TemporaryDirectory() as keys:
            report = audited(f"{self.workload}-{self.peer}", self.command(Path(keys)),
                             self.scenario())
        seconds = report["scenario"]["duration_s"]
        measured = seconds / (seconds + report["scenario"]["warmup_s"])
        cpu_ms = 1000 * report["usage"]["relays"]["cpu_s"] * measured
        return {"workload": self.workload, "peer": self.peer, "settings": self.settings,
                "seed": str(self.seed), "seconds": f"{seconds:g}",
                **{key: format(report[key], form) for key, form in FIGURES.items()},
                "relay_cpu_ms_per_m": f"{cpu_ms / max(report['metres'], 1):.2f}"}


class Machine:
    """Runs so many trials at once, each on its own share of the cores."""

    def __init__(self, jobs: int) -> None:
        cores = sorted(os.sched_getaffinity(0))
        shares = [cores[len(cores) * job // jobs:len(cores) * (job + 1) // jobs]
                  for job in range(jobs)]
        self._pool = ThreadPoolExecutor(jobs,
                                        initializer=lambda: os.sched_setaffinity(0, shares.pop()))

    def run(self, trials: list[Trial]) -> Iterator[Row]:
        return self._pool.map(Trial.run, trials)


def read_rows(file: Path) -> list[Row]:
    return list(csv.DictReader(file.read_text().splitlines())) if file.exists() else []


def append_rows(file: Path, rows: list[Row]) -> None:
    with file.open("a", newline="") as stream:
        for row in rows:
            writer = csv.DictWriter(stream, row, lineterminator="\n")
            if stream.tell() == 0:
                writer.writeheader()
            writer.writerow(row)
