"""Tunes a peer for a workload, one flag at a time, on short runs of the whole fleet."""

import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from trial import Row, Trial, append_rows, read_rows

SEED = 101  # No comparison uses it.
SECONDS = {"empty": 18, "empty-1500": 15, "uneven": None, "real-board": 45,
           "batching-0.13": 20, "batching-0.26": 20, "batching-0.47": 20}


def batcher_steps(cost: float, starts: list[tuple[int, float]], turns: bool) -> list[list[str]]:
    """Some batches and rates, then the other flags. Turns ask for what the pool can serve."""
    def start(batch: int, hz: float) -> str:
        served_hz = 15 * batch / (0.075 * (1 + cost * (batch - 1)))
        rota = f"queue-ms=45 cycle-s=16 turn-share={0.96 * served_hz / hz / 400:.3f}"
        return (f"balance=first batch={batch} batch-delay-ms=160 rate-hz={hz} "
                + (rota if turns else "queue-ms=5"))
    grid = [start(batch, hz) for batch, hz in starts]
    if turns:
        return [grid, ["queue-ms=30", "queue-ms=70", "resend=1"],
                [f"turn-share*{factor}" for factor in (0.95, 1.03, 1.06)]]
    return [grid, [f"queue-ms={ms}" for ms in (1, 12, 25)],
            ["depth=1.25 give-up-ms=60", "depth=1.25 give-up-ms=30", "balance=leastconn"]]


# Each step tries its changes on the best settings so far. Turns come round within 18 s, the longest
# wait that Leash allows itself.
SEARCHES: dict[tuple[str, str], list[list[str]]] = {
    ("empty", "haproxy"): [
        [f"rate-hz={hz} queue-ms=1 give-up-ms=455" for hz in (15, 7.5, 5, 3.75, 3, 2.5, 2, 1.5)],
        [f"queue-ms={ms}" for ms in (3, 10, 30, 100)],
        ["give-up-ms=0", "give-up-ms=385", "give-up-ms=420", "give-up-ms=0 timeout-server-ms=450"],
    ],
    ("empty", "turns"): [
        [f"cycle-s=18 turn-share={share} rate-hz={hz} queue-ms=10 give-up-ms=455"
         for hz, share in ((5, 0.27), (7.5, 0.16), (7.5, 0.18), (7.5, 0.2), (10, 0.125),
                           (10, 0.14), (15, 0.085), (15, 0.095))],
        ["queue-ms=1", "queue-ms=30", "give-up-ms=420", "resend=1"],
        ["turn-share=0.175", "turn-share=0.186"],
    ],
    ("empty-1500", "haproxy"): [
        [f"rate-hz={hz} queue-ms=100 give-up-ms=490" for hz in (1, 1.15, 1.3, 1.4, 2, 15)],
        ["queue-ms=1", "queue-ms=30"],
    ],
    ("empty-1500", "turns"): [
        [f"cycle-s=18 turn-share={share} rate-hz={hz} queue-ms=100 give-up-ms=490"
         for hz, share in ((1.4, 0.95), (2, 0.68))],
    ],
    ("uneven", "haproxy"): [
        [f"rate-hz={hz} queue-ms=1 give-up-ms=455 balance=first" for hz in (15, 7.5, 5, 3)],
        ["queue-ms=10", "balance=leastconn"],
    ],
    ("uneven", "turns"): [
        [f"cycle-s=18 turn-share={share} rate-hz=7.5 queue-ms=5 give-up-ms=455 balance=first"
         for share in (0.2, 0.25, 0.32, 0.42)],
        ["turn-share=0.225", "queue-ms=1 give-up-ms=420", "turn-share=0.225 resend=1"],
    ],
    ("real-board", "haproxy"): [
        [f"rate-hz={hz} queue-ms=30" for hz in (1, 1.15, 1.3, 1.5, 2, 15)],
        ["queue-ms=1", "queue-ms=100"],
    ],
    ("real-board", "haproxy-plus"): [
        [f"rate-hz={hz} queue-ms=30 resend=1" for hz in (1.1, 1.25)],
        [f"rate-hz={hz} give-up-ms=450 shun-ms={ms}"
         for hz, ms in ((1, 3000), (1.1, 3000), (1, 1000), (1, 6000))],
    ],
    ("real-board", "turns"): [
        [f"cycle-s=18 turn-share={share} rate-hz={hz} queue-ms=30"
         for hz, share in ((1.3, 0.9), (2, 0.6))],
    ],
    **{(f"batching-{cost}", peer): batcher_steps(cost, starts, peer == "turns")
       for cost, starts in (
           (0.13, [*((batch, 3.75) for batch in range(6, 11)), (12, 5), (6, 3), (7, 3)]),
           (0.26, [(3, 3.75), (4, 3.75), (5, 3.75), (6, 3.75), (3, 3), (4, 3), (5, 3), (6, 5)]),
           (0.47, [(1, 3), (2, 3.75), (3, 3.75), (4, 3.75), (2, 3), (3, 3), (1, 2.5), (2, 2.5)]))
       for peer in ("haproxy", "turns")},
}


def best_settings(rows: list[Row], workload: str, peer: str) -> str:
    """Those that drove farthest."""
    tried = [row for row in rows if (row["workload"], row["peer"]) == (workload, peer)]
    return max(tried, key=lambda row: float(row["metres"]))["settings"] if tried else ""


def changed(settings: str, change: str) -> str:
    """A change sets flags, as "a=1 b=2" does, or scales one, as "a*1.1" does."""
    flags = dict(flag.split("=") for flag in settings.split())
    for name, sign, value in re.findall(r"([a-z-]+)([=*])(\S+)", change):
        flags[name] = value if sign == "=" else f"{float(flags[name]) * float(value):.3f}"
    return " ".join(f"{name}={value}" for name, value in flags.items() if value != "0")


def search(workload: str, peer: str, jobs: int, file: Path) -> None:
    """Appends each run to `file`, and repeats none that is already there."""
    rows: list[Row] = []
    known = {row["settings"]: row for row in read_rows(file)
             if (row["workload"], row["peer"]) == (workload, peer)}
    for step in SEARCHES[workload, peer]:
        wanted = [changed(best_settings(rows, workload, peer), change) for change in step]
        trials = [Trial(workload, peer, settings, SEED, SECONDS[workload])
                  for settings in wanted if settings not in known]
        with ThreadPoolExecutor(jobs) as pool:
            for row in pool.map(Trial.run, trials):
                append_rows(file, [row])
                known[row["settings"]] = row
        rows += [known[settings] for settings in wanted]
    print(f"{workload} {peer}: {best_settings(rows, workload, peer)}")
