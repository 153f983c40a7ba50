"""Draws scenarios with odd but legal values, for the simulator."""

import json
import random

from scenario import Table

KINDS = ("kill", "pause", "power_loss", "wipe", "drain", "cut", "link", "disk_stall", "disk_full",
         "clock_step", "slow")


def draw(seed: int, mixed: bool, simulated: bool) -> str:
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


def _toml(value: object) -> str:
    if isinstance(value, dict):
        return "{ %s }" % ", ".join(f"{key} = {_toml(each)}" for key, each in value.items())
    return json.dumps(value)


def toml_tables(heading: str, tables: list[Table]) -> list[str]:
    return [line for table in tables for line in (
        "", heading, *(f"{key} = {_toml(value)}" for key, value in table.items()))]
