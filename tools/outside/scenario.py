"""Reads a scenario as docs/scenarios.md defines it."""

import math
import re
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Table = dict[str, Any]

TICK_US = 20_000
SECOND_US = 1_000_000
LOOK_US = 10_000  # A base that reads stamps acts this often.
LIMITS = dict(accept_within_ms=500, expire_after_ms=500, max_speed=1.0, max_accel=1.5, brake=4.0,
              max_turn_rate=1.5, max_turn_accel=3.0, turn_brake=6.0, stop_within_m=0,
              base_timeout_ms=0)
ROBOTS = dict(name="pickers", count=400, start_at_s=0, camera_ms=0, camera_fps=15, sync_ms=0,
              delay_ms=3, model_version=None, fallback_version=None, trip_m=[10, 40], chain=False,
              dwell_s=[0, 0], until_done=False, views_lead_ms=0, base="deadlines", limits={},
              base_limiter=True, base_link_ms=1, clock_drift_ppm=100, frame_kb=24, place=None)
SERVERS = dict(name="pool", count=200, slots=1, model_version="fake-1", start_at_s=0,
               dynamic_batch=1, model_url=None, place=None, pod=1)
PLACES = dict(relays=2, line_mbit_s=0, shares_servers=True)
OF_A_PROCESS = ("kill", "wipe", "drain", "pause", "power_loss")
OF_A_MODEL = ("slow", "rejects", "wrong_plans", "short_plans")
RADIOS = dict(name="wifi", cells=20, rejoin_s=3, place=None)


@dataclass(frozen=True)
class Axis:
    """The limits of speed or of turning. The last two are for one tick."""

    top: float
    rise: float
    fall: float


class Limits:
    def __init__(self, keys: Table, only_times_out: bool = False, base: str = "") -> None:
        self.only_times_out = only_times_out
        self.keeper = base == "keeper"
        self.lag_us = LOOK_US * (base == "stamped")
        self.stated_tops: tuple[float, float] = keys["max_speed"], keys["max_turn_rate"]
        self.accept_us = round(keys["accept_within_ms"] * 1000)
        self.expire_us = round(keys["expire_after_ms"] * 1000)
        # Each lease ends this much before its frame's expiry.
        self.timeout_us: int = self.lag_us or round(keys["base_timeout_ms"] * 1000)
        self.stop_within_m: float = keys["stop_within_m"]
        self.axes = (self._axis(keys["max_speed"], keys["max_accel"], keys["brake"]),
                     self._axis(keys["max_turn_rate"], keys["max_turn_accel"], keys["turn_brake"]))

    def _axis(self, top: float, accel: float, brake: float) -> Axis:
        """A timeout and the ramp must leave a tick of the 300 ms, so plans are slowed to suit."""
        if self.only_times_out:
            top = min(top, brake * max(280_000 - self.timeout_us, TICK_US) / SECOND_US)
            accel = min(accel, brake)
        if self.lag_us:
            top = min(top, brake * (260_000 - self.lag_us) / SECOND_US)
        return Axis(top, accel / 50, brake / 50)


def micros(seconds: float) -> int:
    return round(seconds * SECOND_US)


class Scenario:
    def __init__(self, path: Path) -> None:
        text = path.read_text(encoding="utf-8-sig")
        top = tomllib.loads(text)
        self.duration_s: float = top.get("duration_s", 120)
        self.start_us = micros(top.get("warmup_s", 10))
        self.end_us = self.start_us + micros(self.duration_s)

        relays = top.get("relays", {})
        relay_count = relays.get("count", 4) + len(relays.get("join_at_s", []))
        self.robots = _nodes([ROBOTS | group for group in top.get("robots", [{}])])
        self.servers = _nodes([SERVERS | group for group in top.get("servers", [{}])])
        self.pods = _pods(self.servers)
        self.places = {place["name"]: PLACES | place for place in top.get("places", [])}
        self.relays = _nodes([dict(name=f"{name}-relays", count=place["relays"], place=name)
                              for name, place in self.places.items()]
                             or [dict(name="relays", count=relay_count, place=None)])
        self.paths = {frozenset(path["between"]): path for path in top.get("paths", [])}
        radios = [RADIOS | radio for radio in top.get("radios", [])]
        self.cells = _nodes([radio | dict(count=radio["cells"]) for radio in radios])
        self.slots = sum(map(_slots, self.servers.values()))
        fleet: Table = LIMITS | top.get("limits", {})
        self.fleet_limits = Limits(fleet)
        self.limits = {
            each["name"]: Limits(fleet | each["limits"], each["base"] == "timeout", each["base"])
            for each in self.robots.values()}
        self.faults: list[Table] = top.get("faults", [])
        self.orders: list[Table] = top.get("orders", [])
        lived_in = {robot["place"] for robot in self.robots.values()}
        zones = {name for name, place in self.places.items() if place["relays"]} - lived_in
        self.customers = {name for name, place in self.places.items()
                          if name in lived_in and not place["relays"]
                          and any(frozenset((name, zone)) in self.paths for zone in zones)}
        self.persons: dict[str, Table] = {}
        self.persons = _nodes([dict(name="persons", count=len(self.targets(group["target"])))
                               | group for group in top.get("persons", [])])

        # A comment such as "# expect: wait_max_s <= 18" holds one of the figures to a bound.
        self.expected: list[tuple[str, str, float]] = [
            (figure, sign, float(bound))
            for figure, sign, bound in re.findall(r"^# expect: (\S+) ([<>]=) (\S+)", text, re.M)]

    def targets(self, target: str) -> list[str]:
        group, _, part = target.partition(":")
        nodes = list(self.relays) if group == "relays" else [
            name for name in (*self.robots, *self.servers, *self.relays, *self.cells, *self.places,
                              *self.persons)
            if name.partition(":")[0] == group]
        if part.startswith("steering"):
            return nodes
        if part.endswith("%"):
            return nodes[:max(1, math.floor(len(nodes) * float(part[:-1]) / 100 + 0.5))]
        if part:
            first, _, last = part.partition("-")
            return nodes[int(first):int(last or first) + 1]
        return nodes

    def struck(self, fault: Table) -> set[str]:
        """As the records name them. A GPU whose pod runs on is like pool:3/model."""
        named = set(self.targets(fault["target"]))
        if fault["kind"] in OF_A_MODEL:
            return named
        pods = [gpus for gpus in self.pods.values() if named.intersection(gpus)]
        if fault["kind"] not in OF_A_PROCESS:
            return named.union(*pods)
        spared = {gpu for gpus in pods if not named.issuperset(gpus) for gpu in gpus}
        return {f"{node}/model" if node in spared else node for node in named}

    def cells_of(self, group: Table) -> list[str]:
        """Those that the group's robots may be in."""
        return [name for name, radio in self.cells.items() if radio["place"] == group["place"]
                and radio["name"] in group.get("radios", [radio["name"]])]


def _pods(servers: dict[str, Table]) -> dict[str, list[str]]:
    """The GPUs of each process, which has the name of its first."""
    dealt: dict[tuple[str, int], list[str]] = {}
    for name, group in servers.items():
        pods = math.ceil(group["count"] / group["pod"])
        pod = int(name.partition(":")[2]) * pods // group["count"]
        dealt.setdefault((group["name"], pod), []).append(name)
    return {gpus[0]: gpus for gpus in dealt.values()}


def _slots(server: Table) -> int:
    at_once = server.get("runs_at_once", 1 if server["dynamic_batch"] > 1 else 0)
    return int(min(server["slots"], at_once or math.inf))


def _nodes(groups: list[Table]) -> dict[str, Table]:
    return {f"{group['name']}:{index}": group
            for group in groups for index in range(group["count"])}
