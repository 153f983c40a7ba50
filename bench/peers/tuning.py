"""Tunes a peer for a workload, one flag at a time, on short runs of the whole fleet."""

import re
from pathlib import Path

from trial import Machine, Row, Trial, append_rows, read_rows

SEED = 101  # No comparison uses it.
SECONDS = {"empty": 36, "empty-1500": 15, "uneven": None, "real-board": 45,
           "batching-0.13": 18, "batching-0.26": 20, "batching-0.47": 20}
BATCHER = "balance=first batch-delay-ms=160"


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
    ("empty", "asked"): [
        [f"turn-s=3.4 backoff-s={backoff} rate-hz=7.5 queue-ms=20 give-up-ms=440 {gate}"
         for gate in ("admit-hz=505", "admit-hz=520", "admit-hz=535", "admit-hz=550 spare=2")
         for backoff in (6, 10, 14)],
    ],
    ("empty", "turns"): [
        [f"cycle-s=18 turn-share={share} rate-hz=7.5 queue-ms={ms} give-up-ms=455 resend=1"
         for share in (0.175, 0.18, 0.185) for ms in (10, 30)]
        + [f"cycle-s=18 turn-share=0.18 rate-hz=7.5 queue-ms=20 give-up-ms={ms}"
           for ms in (420, 455)],
    ],
    ("empty", "haproxy"): [
        [f"rate-hz={hz} queue-ms=1 give-up-ms={ms}"
         for hz, ms in ((7.5, 390), (7.5, 420), (7.5, 455), (15, 420))],
    ],
    ("empty-1500", "haproxy"): [
        [f"rate-hz={hz} queue-ms=100 give-up-ms=490" for hz in (1, 1.15, 1.3, 1.4, 2, 15)],
        ["queue-ms=1", "queue-ms=30"],
    ],
    ("empty-1500", "turns"): [
        [f"cycle-s=18 turn-share={share} rate-hz={hz} queue-ms=100 give-up-ms=490"
         for hz, share in ((1.4, 0.95), (2, 0.68))],
    ],
    ("uneven", "asked"): [
        [f"turn-s=4.5 backoff-s={backoff} rate-hz=7.5 queue-ms=10 give-up-ms=440 balance=first "
         f"admit-hz={hz} spare={spare}" for backoff, hz, spare in (
             (8, 450, 3), (8, 490, 3), (8, 530, 3), (8, 490, 12), (8, 530, 12), (8, 560, 25),
             (14, 490, 3))],
    ],
    ("uneven", "turns"): [
        [f"cycle-s=18 turn-share={share} rate-hz=7.5 queue-ms=10 give-up-ms=455 balance=first"
         for share in (0.22, 0.245, 0.27)],
    ],
    ("uneven", "haproxy"): [
        [f"rate-hz=7.5 queue-ms=1 give-up-ms={ms} balance=first" for ms in (420, 455)],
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
    ("batching-0.13", "asked"): [
        [f"{BATCHER} batch={batch} rate-hz=3.75 queue-ms=45 turn-s={turn} backoff-s=5 admit-hz={hz}"
         for batch, rates in ((9, (790, 815, 840)), (10, (815, 840, 865))) for hz in rates
         for turn in (9, 14)],
    ],
    ("batching-0.13", "turns"): [
        [f"{BATCHER} batch={batch} rate-hz={hz} queue-ms=45 cycle-s=18 turn-share={share}"
         for batch, hz, shares in ((8, 3.75, (0.535, 0.55)), (9, 3.75, (0.55, 0.565, 0.58)),
                                   (10, 3.75, (0.565, 0.58, 0.595)), (11, 3.75, (0.6,)),
                                   (6, 3, (0.6, 0.62)), (7, 3, (0.65,))) for share in shares],
    ],
    ("batching-0.13", "haproxy"): [
        [f"{BATCHER} batch={batch} rate-hz={hz} queue-ms={ms}" for ms in (5, 12)
         for batch, hz in ((6, 3), (7, 3), (7, 3.75), (8, 3.75), (9, 3.75), (10, 3.75))],
    ],
    **{(f"batching-{cost}", peer): batcher_steps(cost, starts, peer == "turns")
       for cost, starts in (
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


def search(workload: str, peer: str, machine: Machine, file: Path) -> None:
    """Appends each run to `file`, and repeats none that is already there."""
    rows: list[Row] = []
    known = {row["settings"]: row for row in read_rows(file)
             if (row["workload"], row["peer"]) == (workload, peer)}
    for step in SEARCHES[workload, peer]:
        wanted = [changed(best_settings(rows, workload, peer), change) for change in step]
        trials = [Trial(workload, peer, settings, SEED, SECONDS[workload])
                  for settings in wanted if settings not in known]
        for row in machine.run(trials):
            append_rows(file, [row])
            known[row["settings"]] = row
        rows += [known[settings] for settings in wanted]
    print(f"{workload} {peer}: {best_settings(rows, workload, peer)}")
