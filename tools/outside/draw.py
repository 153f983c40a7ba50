"""Draws scenarios with odd but legal values."""

import json
import random
import subprocess
import sys
from pathlib import Path

from scenario import Table

KINDS = ("kill", "pause", "power_loss", "wipe", "drain", "cut", "link", "disk_stall", "disk_full",
         "clock_step", "slow")


def draw(kind: str, seed: int, simulated: bool) -> str:
    if kind == "stalled":
        return _stalled(seed, simulated)
    if kind == "pooled":
        pod = random.Random(f"{seed} pod").choice([2, 4, 10])
        return _placed(seed, pod) if seed % 3 == 0 else _odd(seed, True, simulated, pod)
    return _placed(seed) if kind == "placed" else _odd(seed, kind == "mixed", simulated)


def _strike_gpus(seed: int, servers: list[Table], pod: int) -> list[Table]:
    """Puts the servers in pods, and gives faults of some of their GPUs."""
    if pod == 1:
        return []
    rng = random.Random(f"{seed} gpus")
    for group in servers:
        group.update(pod=pod, count=max(group["count"], 2))
    return [dict(at_s=round(rng.uniform(4, 11), 3), for_s=rng.choice([0.01, 0.25, 1, 4]),
                 kind=rng.choice(KINDS[:5]),
                 target=f"{group['name']}:{rng.choice(['0', '1', '50%'])}")
            for group in rng.choices(servers, k=rng.choice([1, 2, 5]))]


def _odd(seed: int, mixed: bool, simulated: bool, pod: int = 1) -> str:
    """Faults end by 16 s. Any fleet drawn here has time for a plan, so it must drive after them."""
    rng = random.Random(seed)
    pick = rng.choice
    speed, turn = pick([0.05, 0.7, 1, 3.3]), pick([0.3, 1.5, 4])
    accept = pick([300, 433, 500, 500])
    limits = dict(
        accept_within_ms=accept, expire_after_ms=pick([accept, 500, 777, 1500, 2000]),
        max_speed=speed, max_accel=pick([0.1, 1.5, 40]), max_turn_rate=turn,
        max_turn_accel=pick([0.5, 3, 70]), brake=round(speed / pick([0.01, 0.1, 0.259]), 3),
        turn_brake=round(turn / pick([0.015, 0.2, 0.259]), 3))
    robots: list[Table] = [dict(
        name=f"r{group}", count=pick([1, 2, 7]), weight=pick([0.1, 1, 1, 30]),
        trip_m=pick([[0.6, 1], [2, 9], [500, 500]]), dwell_s=pick([[0, 0], [0, 0], [0, 2]]),
        start_at_s=pick([0, 0, 3.3]), in_step=pick([True, False]),
        camera_fps=pick([2, 7.5, 15, 100]), camera_ms=pick([0, 0, 33, 70]),
        frame_kb=pick([0.5, 3, 24]), delay_ms=pick([0, 3, 15]), jitter_ms=pick([0, 1, 20]),
        loss=pick([0, 0, 0.01]), duplicate=pick([0, 0, 0.5]), sync_ms=pick([0, 0, 15, 45]),
        clock_offset_ms=pick([0, 50, 5000]), clock_drift_ppm=pick([0, 100, 1000]),
    ) for group in range(pick([1, 2, 3]))]
    servers: list[Table] = [dict(
        name=f"s{group}", count=pick([1, 3, 12]), slots=pick([1, 2, 16]),
        start_at_s=pick([0, 0, 2]), model_version=f"v{group}",
        median_ms=pick([5, 60, accept - 220]), sigma=pick([0, 0.12, 0.6]),
        tail_share=pick([0, 0.02, 0.2]), cancel_step_ms=pick([0, 1, 35, 300]),
        bad_share=pick([0, 0, 0.2]),
    ) for group in range(pick([1, 2]))]
    relays: Table = dict(count=pick([1, 2, 5]), uplink=pick(["paced", "paced", "all"]),
                         max_wait_s=pick([2, 15]))
    groups = robots + servers + [dict(name="relays", count=relays["count"])]

    def target(among: list[Table]) -> str:
        group = pick(among)
        return f"{group['name']}{pick(['', ':0', ':0-%d' % (group['count'] // 2)])}"

    faults: list[Table] = []
    for _ in range(pick([0, 2, 6, 14])):
        kind = pick(KINDS)
        extra: dict[str, Table] = dict(
            cut=pick([{}, dict(one_way=True), {"from": "relays:0"}]),
            link=pick([dict(loss=0.3), dict(duplicate=1), dict(delay_ms=250, jitter_ms=200)]),
            clock_step=dict(by_ms=pick([-100000, 5000])), slow=dict(factor=pick([0.1, 4])))
        faults.append(dict(
            at_s=round(rng.uniform(4, 12), 3), for_s=pick([0.01, 0.03, 0.25, 1, 4]), kind=kind,
            target=target(servers if kind == "slow" else groups), **extra.get(kind, {})))
    limits["stop_within_m"] = pick([0, 0, 0.02, 0.15, 5])
    for group in robots:
        group["chain"] = pick([True, False])
    faults += [dict(at_s=round(rng.uniform(4, 12), 3), for_s=pick([0.01, 0.25, 4]),
                    kind="speed_limit", target=target(robots), to=pick([0, 0.1, 0.5, 2]) * speed)
               for _ in range(pick([0, 1, 4]))]
    if mixed:
        _mix(rng, robots, servers, accept)
        for group in robots:  # Drawn apart, so that seeds keep their fleets.
            if random.Random(f"{seed} {group['name']}").random() < 0.3:
                group["limits"].update(base_timeout_ms=40)
        kinds = ["pin", "pin", "priority"] + ["local_stop"] * simulated
        for kind in rng.choices(kinds, k=pick([0, 2, 6])):
            versions = [server["model_version"] for server in servers]
            extra = dict(priority=dict(to=pick([0.1, 8])), pin=pick([
                dict(model_version=pick(versions)), dict(model_version="none"),
                dict(model_version="none", fallback_version=pick(versions))]))
            faults.append(dict(at_s=round(rng.uniform(4, 12), 3), for_s=pick([0.01, 0.25, 4]),
                               kind=kind, target=target(robots), **extra.get(kind, {})))
    faults += _strike_gpus(seed, servers, pod)
    return "\n".join([
        "# expect: first_back_s <= 2",
        "# expect: promises.ordered.plans >= 1",
        f"seed = {seed}", f"warmup_s = {pick([0, 1.5])}", "duration_s = 22",
        *toml_tables("[limits]", [limits]), *toml_tables("[relays]", [relays]),
        *toml_tables("[[robots]]", robots), *toml_tables("[[servers]]", servers),
        *toml_tables("[[faults]]", faults), ""])


def _mix(rng: random.Random, robots: list[Table], servers: list[Table], accept_ms: int) -> None:
    """Adds batches, tasks, fallbacks, slow boards and limits of a group's own."""
    pick = rng.choice
    for group in servers:
        group.update(pick([{}, dict(batch=pick([2, 8, 64]), batch_cost=pick([0, 0.1, 1])),
                           dict(dynamic_batch=8, queue_delay_ms=pick([0, 2]))]),
                     says_done=pick([True, False]))
    pins: list[Table] = [{}, {}, dict(model_version="none", fallback_version="v0")]
    sights: list[Table] = [{}, {}, dict(views=2, views_lead_ms=4), dict(goal_kb=30)]
    for group in robots:
        group.update(pick(pins), **pick(sights),
                     until_done=pick([False, False, True]), sync_ms=pick([0, 4, 10, 19]),
                     camera_fps=pick([group["camera_fps"], 14.99, 29.97]),
                     limits=dict(expire_after_ms=pick([accept_ms, 500, 900]),
                                 stop_within_m=pick([0, 0.05, 0.15])))


def _on_a_base(rng: random.Random, name: str) -> Table:
    """A group on any base. It may be slower than the fleet, so that relays must slow its plans."""
    pick = rng.choice
    base = pick(["keeper", "keeper", "keeper", "stamped", "stamped", "timeout", "deadlines"])
    timeout_ms = pick([40, 50, 50, 90]) * (base in ("stamped", "timeout"))
    longest_s = min(260, 300 - timeout_ms) / 1000 - 0.0005
    speed, turn = pick([0.81, 0.93, 1, 1, 1.03]), pick([1.25, 1.5, 1.5])
    ease_m = pick([0, 0, 0, 0.16])
    own: dict[str, Table] = dict(
        keeper=dict(base_link_ms=pick([0, 1, 1, 3, 3.3 if ease_m else 3.8])),  # The most, for P4.
        stamped=dict(base_limiter=True))
    return dict(
        name=name, base=base, **own.get(base, {}), sync_ms=pick([0, 10, 25]),
        camera_ms=pick([0, 35]), camera_fps=pick([14, 15, 29]), trip_m=pick([[2, 9], [30, 40]]),
        chain=pick([True, False]), clock_drift_ppm=pick([0, 100, 100, 1000]), limits=dict(
            max_speed=speed, brake=round(speed / pick([0.1, 0.2, longest_s, longest_s]), 3),
            max_turn_rate=turn, turn_brake=round(turn / pick([0.15, longest_s]), 3),
            max_accel=pick([1.5, 1.5, 6]), expire_after_ms=pick([500, 500, 513, 800]),
            stop_within_m=ease_m, base_timeout_ms=timeout_ms))


def _stalled(seed: int, simulated: bool) -> str:
    """Boards stall, freeze and lose power again and again, at periods that walk through a tick."""
    rng = random.Random(seed)
    robots = [_on_a_base(rng, f"r{group}") | dict(count=2) for group in range(3)]
    kinds: list[Table] = [
        *(dict(kind="pause", for_s=round(rng.uniform(*span), 4), every_s=rng.uniform(0.4, 1.5))
          for span in ((0.002, 0.008), (0.01, 0.0119), (0.013, 0.07))),
        dict(kind="pause", for_s=0.33), dict(kind="power_loss", for_s=0.05),
        dict(kind="kill", for_s=0.02), dict(kind="drain", for_s=0.5),
        dict(kind="speed_limit", for_s=0.3, to=rng.choice([0, 0.3])),
        dict(kind="disk_stall", for_s=0.06), dict(kind="cut", for_s=0.7),
        *[dict(kind="local_stop", for_s=0.05)] * simulated]
    faults = [dict(at_s=round(rng.uniform(2, 4), 4), target=rng.choice(robots)["name"]) | kind
              | dict(every_s=round(kind.get("every_s", rng.uniform(2, 5)), 4))
              for kind in kinds if rng.random() < 0.7]
    if simulated and rng.random() < 0.7:
        faults.append(dict(at_s=2, kind="pause", target=rng.choice(robots)["name"], share=0.1,
                           at_step="sending", hold_ms=rng.choice([11, 30, 60])))
    return "\n".join([
        "# expect: robots_never_driven <= 0", f"seed = {seed}", "warmup_s = 1", "duration_s = 20",
        "relays = { count = 2 }", *toml_tables("[[robots]]", robots),
        *toml_tables("[[servers]]", [dict(count=8, slots=6, median_ms=rng.choice([90, 250, 300]))]),
        *toml_tables("[[faults]]", faults), ""])


def _placed(seed: int, pod: int = 1) -> str:
    """Sites on radios share a far pool, while cells, lines and nodes fail. Faults end by 15 s."""
    rng = random.Random(seed)
    pick = rng.choice
    sites = [f"site-{site}" for site in range(pick([1, 2, 3]))]
    tables: dict[str, list[Table]] = dict(
        places=[dict(name="zone", relays=0)], paths=[], radios=[], robots=[], faults=[],
        servers=[dict(name="far", place="zone", count=pick([4, 9]), median_ms=pick([50, 150]),
                      batch=pick([1, 8]), slots=2)])
    faults: list[Table] = [dict(kind="line_down", target="zone"),
                           dict(kind=pick(["power_loss", "drain"]), target="far")]
    for site in sites:
        tables["places"].append(dict(name=site, relays=pick([1, 2, 3]),
                                     line_mbit_s=pick([0, 20, 200]),
                                     shares_servers=pick([True, False])))
        tables["paths"] += [dict(between=[site, other], round_trip_ms=pick([2, 30, 70]),
                                 jitter_ms=pick([0, 3]), loss=pick([0, 0.002]))
                            for other in ["zone", *sites[:sites.index(site)]]
                            if other == "zone" or rng.random() < 0.5]
        tables["radios"] += [dict(name=f"{site}-{radio}", place=site, cells=pick([1, 3]),
                                  roam_every_m=pick([0, 4, 25]), marks=pick([True, False]))
                             for radio in ("wifi", "cellular")[:pick([1, 1, 2])]]
        tables["robots"].append(_on_a_base(rng, f"{site}-robots")
                                | dict(place=site, count=pick([1, 3, 8])))
        tables["servers"] += [dict(name=f"{site}-own", place=site, count=1, slots=2, median_ms=100)
                              ] * pick([0, 1])
        faults += [dict(kind="line_down", target=site), dict(kind="line_rate", target=site, to=2),
                   dict(kind="radio_down", target=f"{site}-wifi{pick(['', ':0'])}"),
                   dict(kind=pick(["kill", "pause", "wipe"]), target=f"{site}-relays:0"),
                   dict(kind=pick(["power_loss", "pause"]), target=f"{site}-robots:0")]
    tables["faults"] = [dict(at_s=round(rng.uniform(4, 11), 3), for_s=pick([0.03, 1, 4])) | fault
                        for fault in rng.choices(faults, k=pick([1, 3, 8]))]
    tables["faults"] += _strike_gpus(seed, tables["servers"], pod)
    return "\n".join([
        "# expect: first_back_s <= 2", "# expect: robots_never_driven <= 0", f"seed = {seed}",
        "warmup_s = 1", "duration_s = 22",
        *(line for name, each in tables.items() for line in toml_tables(f"[[{name}]]", each)), ""])


def tenth(seed: int) -> str:
    """At its peak the region loses a zone, then the largest site's line, and more besides."""
    region = subprocess.check_output(
        [sys.executable, Path(__file__).resolve().parents[2] / "bench/region.py", "--tenth",
         "--seed", str(seed), "--fault", "zone", "--then", "line"], text=True)
    faults: list[Table] = [dict(at_s=42, for_s=5, kind="kill", target="site-0-relays:0"),
                           dict(at_s=44, for_s=2, kind="power_loss", target="site-1-runners"),
                           dict(at_s=46, for_s=5, kind="radio_down", target="site-2-wifi:25%"),
                           dict(at_s=48, for_s=0.03, kind="pause", target="site-0-runners"),
                           dict(at_s=55, for_s=5, kind="wipe", target="site-3-relays")]
    return "\n".join(["# expect: first_back_s <= 2", "# expect: half_back_s <= 2", region,
                      *toml_tables("[[faults]]", faults), ""])


def _toml(value: object) -> str:
    if isinstance(value, dict):
        return "{ %s }" % ", ".join(f"{key} = {_toml(each)}" for key, each in value.items())
    return json.dumps(value)


def toml_tables(heading: str, tables: list[Table]) -> list[str]:
    return [line for table in tables for line in (
        "", heading, *(f"{key} = {_toml(value)}" for key, value in table.items()))]
