"""Makes the tables of docs/performance.md, and sets them into performance.template."""

from collections.abc import Callable, Iterator
from pathlib import Path
from statistics import fmean, geometric_mean, median
from string import Template

import region
from figures import Run, having
from sites import against_references
from suites import ENOUGH, FAR, STRUCK, VARIANTS, fewest_servers

Row = dict[str, str]

# The template says where each ceiling comes from.
CEILINGS = {"empty": "0.31", "strict-board": "0.156", "uneven": "", "batching": "18.8",
            "link-1000": "2.0", "link-58": "2.0", "link-24": "1.5", "far-pool": "12.4",
            "far-furthest": "12.4"}
AIR_CEILINGS = {"everyday": "88.5%", "batching": "97%", "batching-38": "94%", "heartbeats": "99%",
                "cameras": "91%", "cameras-batching": "86%"}
RIDE = {"metres_per_server_s": "m per server-second", "wait_max_s": "wait, s",
        "jolts_per_m": "jolts a metre", "stops_per_100m": "stops in 100 m"}
LABELS = {"eased": "an eased stop", "patient": "`max_wait_s = 30`", "unnamed": "unnamed loads"}
FLEETS = {("whole", "estate", "540"): "the estate, 540 GPUs",
          ("twentieth", "none", ""): "a twentieth, 27",
          ("twentieth", "thin-lines", ""): "that, on thin lines",
          ("twentieth", "zone", ""): "that, losing a zone",
          ("whole", "region", "600"): "the region, 600",
          ("pods", "tenth", "60"): "a tenth, 60",
          ("pods", "small", "50"): "small sites, 50",
          ("pods", "small", "40"): "small sites, 40"}
RELEASES = {"505061d9": "0.5.0"}
PEERS = {"haproxy": "HAProxy", "turns": "HAProxy with a rota", "asked": "HAProxy with asked turns"}


def number(value: float) -> str:
    return f"{value:,.0f}" if value >= 99.95 else f"{value:#.3g}"


def rough(value: float) -> str:
    return f"{value:,.0f}" if value >= 9.95 else f"{value:.1f}" if value >= 1 else f"{value:.2f}"


def column(runs: list[Run], key: str) -> list[float]:
    return [run[key] for run in runs if key in run]


def mean(runs: list[Run], key: str) -> float:
    return fmean(column(runs, key))


def span(values: list[float], form: Callable[[float], str] = rough) -> str:
    return " to ".join(dict.fromkeys((form(min(values)), form(max(values))))) if values else ""


def ride(runs: list[Run]) -> Row:
    return {title: (number if key.startswith("metres") else rough)(mean(runs, key))
            for key, title in RIDE.items()}


def bases(runs: list[Run]) -> Iterator[Row]:
    for name, variants in VARIANTS.items():
        for variant in variants:
            yield ({"scenario": f"`{name}`, {LABELS.get(variant, f'`{variant}`')}"}
                   | ride(having(runs, case=name, variant=variant)))


def pools(runs: list[Run]) -> Iterator[Row]:
    def cell(model_ms: int, expiry_ms: int, batch: int) -> str:
        for run in having(runs, case=str(model_ms), variant=f"{expiry_ms} {batch}"):
            if run["fresh_share"] < ENOUGH:
                return f"none: {run['servers']:,.0f} give {run['fresh_share']:.2f}"
            return f"{run['servers']:.0f} ({fewest_servers(model_ms, expiry_ms, batch)})"
        return "no time to batch"
    for ms in (350, 150, 72):
        yield {"the model takes": f"{ms} ms", "expiry 500": cell(ms, 500, 1),
               "500, with batches": cell(ms, 500, 16), "expiry 1,500": cell(ms, 1500, 1),
               "1,500, with batches": cell(ms, 1500, 16)}


def radios(runs: list[Run]) -> Iterator[Row]:
    for name, ceiling in AIR_CEILINGS.items():
        shared, private = (having(runs, case=name, variant=link) for link in ("shared", "private"))
        kept = mean(shared, "metres_per_server_s") / mean(private, "metres_per_server_s")
        yield {"scenario": f"`{name}`", "metres kept (ceiling)": f"{kept:.1%} ({ceiling})",
               "wait, s": rough(mean(shared, "wait_max_s"))}


def far(runs: list[Run]) -> Iterator[Row]:
    for name in FAR:
        seeds = having(runs, case=name)
        yield {"scenario": f"`{name}`"} | ride(seeds)


def fleets(runs: list[Run]) -> Iterator[Row]:
    for (suite, case, variant), label in FLEETS.items():
        if seeds := having(runs, suite=suite, case=case, variant=variant):
            yield {"fleet": label} | ride(seeds) | {
                "fresh share; at p5": f"{mean(seeds, 'fresh_share'):.3f}; {mean(seeds, 'p5'):.3f}"}


def faults(runs: list[Run]) -> Iterator[Row]:
    def kept(metres: float, usual: float) -> str:
        """If all that a run of 60 s lost was lost during the fault."""
        return f"{max(0, 1 - (1 - metres / usual) * 60 / region.FAULT_SPELL['for_s']):.0%}"
    calm, = having(runs, case="none")
    for fault in ("none", *region.FAULTS, "burst"):
        run, = having(runs, case=fault)
        site = STRUCK.get(fault)
        yield {"fault": f"`{fault}`", **ride([run]),
               "pace from second 3": f"{run['during'] / calm['during']:.0%}",
               "5 s after its end": f"{run['after'] / calm['after']:.0%}",
               "struck site": kept(run[site], calm[site]) if site else "",
               "other sites": kept(run["metres"] - run[site], calm["metres"] - calm[site])
               if site else ""}


def sites(runs: list[Run]) -> Iterator[Row]:
    for drawn in sorted({run["variant"] for run in runs}):
        metres, waits = zip(*against_references(
            {int(run["case"]): run for run in having(runs, variant=drawn)}).values())
        yield {"sites": drawn, "metres": f"{geometric_mean(metres):.2f}",
               "at the worst site": f"{min(metres):.2f}",
               "sites under 0.97": str(sum(ratio < 0.97 for ratio in metres)),
               "wait": f"{geometric_mean(waits):.2f}", "at its worst site": f"{max(waits):.2f}"}


def failover(runs: list[Run]) -> Iterator[Row]:
    for variant, label in (("", "simulated"), ("leash", "real")):
        if seeds := having(runs, variant=variant):
            yield {"": label, "gap at p99, ms": span(column(seeds, "p99")),
                   "longest gap": span(column(seeds, "max")),
                   "floor: p99 before the fault": span(column(seeds, "calm"))} | ride(seeds)


def contest(rivals: dict[str, str], runs: list[Run]) -> Iterator[Row]:
    for name, ceiling in CEILINGS.items():
        entries = {label: seeds for variant, label in ({"leash": "**Leash**"} | rivals).items()
                   if (seeds := having(runs, case=name, variant=variant))}
        for place, (label, seeds) in enumerate(entries.items()):
            metres = column(seeds, "metres_per_server_s")
            ends = f" ({span(metres, number)})" if seeds[1:] else ""
            yield {"workload": "" if place else f"`{name}`", "ceiling": "" if place else ceiling,
                   "": label,
                   **{title: span(column(seeds, key)) for key, title in RIDE.items()},
                   "m per server-second": number(median(metres)) + ends,
                   "pool busy": f"{mean(seeds, 'pool_busy'):.0%}"}


def losses(runs: list[Run]) -> Iterator[Row]:
    """Each rival whose median run drove 1% further than Leash's, or waited a tenth less."""
    for name in CEILINGS:
        for variant, label in (PEERS | RELEASES).items():
            pair = having(runs, suite="peers" if variant in PEERS else variant, case=name)
            theirs, ours = (having(pair, variant=who) for who in (variant, "leash"))
            if not (theirs and ours):
                continue
            (metres, wait), (our_metres, our_wait) = (
                [median(column(seeds, key)) for key in ("metres_per_server_s", "wait_max_s")]
                for seeds in (theirs, ours))
            if metres > 1.01 * our_metres or wait < 0.9 * our_wait:
                yield {"workload": f"`{name}`", "rival": label,
                       "its metres against Leash's": f"{metres / our_metres - 1:+.0%}",
                       "its wait, s": rough(wait), "Leash's wait, s": rough(our_wait)}


def markdown(rows: list[Row]) -> str:
    lines = [list(rows[0]), ["---"] * len(rows[0]), *(list(row.values()) for row in rows)]
    return "\n".join(f"| {' | '.join(cells)} |" for cells in lines)


def tables(runs: list[Run]) -> dict[str, str]:
    """Those that have runs."""
    made = {suite: make(some) for suite, make in (
        ("bases", bases), ("pools", pools), ("radios", radios), ("far", far), ("faults", faults),
        ("sites", sites))
        if (some := having(runs, suite=suite))}
    made |= {"failover": failover(having(runs, suite="failover")
                                  + having(runs, suite="peers", case="failover")),
             "fleets": fleets(runs), "losses": losses(runs),
             "peers": contest(PEERS, having(runs, suite="peers")),
             "release": contest(RELEASES, having(runs, suite="505061d9"))}
    return {name: markdown(rows) for name, each in made.items() if (rows := list(each))}


def verdict(runs: list[Run]) -> str:
    broken = [f"`{run['case']}` ({run['suite']}, seed {run['seed']})"
              for run in runs if run["broken_promises"]]
    outcome = f"these broke a promise: {'; '.join(broken)}" if broken else "none broke a promise"
    return f"Of its {len(runs)} runs, {outcome}."


def whole(runs: list[Run]) -> str:
    template = Template(Path(__file__).with_name("performance.template").read_text())
    return template.substitute(tables(runs), verdict=verdict(runs))
