"""Drives a failing fleet by model.py, and holds the servers' answers to the model's own notes."""

import bisect
import contextlib
import json
import random
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

from deployed import free_port
from draw import toml_tables
from faults import ENDINGS
from findings import Findings
from program import comes_true, started
from scenario import SECOND_US, Scenario, Table
from tables import Answer, Records, Tables

NUMBER_UNIT = 2 ** -20
ROUNDING_M = 0.005
TOP_SPEED = 1.0
TIMEOUT_S = 9.8  # The server's 10 s begin before the model has read the call.
NOTES = "calls.jsonl"


@contextlib.contextmanager
def served_fleet(scratch: Path, seed: int, batched: bool) -> Iterator[Path]:
    """Each server calls the model under its own name. Those that batch are few, so they must."""
    count, robots, rounds = (8, 100, 4) if batched else (60, 120, 1)
    said = scratch / "model.txt"
    with started(said, "/usr/bin/python3", Path(__file__).with_name("model.py"), scratch / NOTES,
                 "--seed", str(seed), "--ports", free_port(), free_port(),
                 *["--batched"] * batched) as model:
        comes_true(lambda: said.read_text() or model.poll() is not None)
        if not said.read_text().startswith("ws://"):
            raise RuntimeError(f"the model did not start: {said.read_text()}")
        urls, rng = said.read_text().split(), random.Random(seed)
        servers: list[Table] = [
            dict(name=f"s{each}", count=1, slots=rng.choice([1, 1, 3]), model_version=f"s{each}",
                 model_url=f"{urls[each % 2]}s{each}")
            for each in range(count)]
        for server in servers[2:4]:  # model.py names no more to these than its protocol demands.
            server.update(cannot_name=["request", "load"])
        for server in servers if batched else ():
            server.update(slots=1, batch=rng.choice([4, 16]))
        faults: list[Table] = [
            dict(at_s=round(rng.uniform(4, 30), 3), for_s=rng.choice([0.05, 0.4, 2, 11 / rounds]),
                 kind=rng.choice(["kill", "pause", "cut", "drain"]), target=target)
            for target in [each["name"] for each in servers] * rounds
            + ["relays:0", "relays:1"] * 2]
        path = scratch / f"{scratch.name}.toml"
        path.write_text("\n".join([
            "# expect: half_back_s <= 2", "# expect: all_back_s <= 5",
            "# expect: wait_max_s <= 15",
            "# expect: robots_never_driven <= 0", f"seed = {seed}", "duration_s = 40",
            "limits = { expire_after_ms = 1500 }", "relays = { count = 3 }",
            f"robots = [{{ count = {robots}, trip_m = [3, 20] }}]",
            *toml_tables("[[servers]]", servers), *toml_tables("[[faults]]", faults), ""]))
        yield path


def check_calls(scenario: Path, out: Path, findings: Findings) -> None:
    notes = (scenario.parent / NOTES).read_text().split("\n")[:-1]
    rows: list[Table] = [json.loads(note) for note in notes]
    fleet = Scenario(scenario)
    tables = Tables(out / "tables", findings)
    records = {robot: tables.records(robot) for robot in tables.robots()}

    def judged(rows: list[Table]) -> Findings:
        found = Findings()
        _check_slots(fleet, [row for row in rows if row["row"] == 0], found)
        _check_answers({row["number"]: row for row in rows}, records, found)
        return found

    findings.merge(judged(rows))
    doctored = {
        "served: the answer to another call": [
            row | dict(number=row["number"] + 1) for row in rows],
        "served: more calls than slots": [row | dict(ended=row["ended"] + 0.05) for row in rows]}
    if any("batch" in server for server in fleet.servers.values()):
        shared = sum(row["rows"] > 1 for row in rows)
        print(f"{shared} of {len(rows)} frames shared a call; the model's faults:",
              dict(Counter(row["fault"] for row in rows if row["fault"] and row["row"] == 0)))
        if shared < len(rows) / 4:
            findings.add("served: too few batches to judge", f"{shared} of {len(rows)} frames")
        doctored["served: the answer to another call"] = [
            row | dict(number=row["number"] + row["rows"] - 1 - 2 * row["row"]) for row in rows]
        doctored["served: an answer from a spoilt call"] = [
            row | dict(fault="short") if row["rows"] > 1 else row for row in rows]
    for rule, changed in doctored.items():
        if rule not in judged(changed).counts:
            findings.add("the judge missed doctored notes", rule)


def check_doctored_calls() -> Findings:
    """A made-up robot's only answer is the one that the model gave for another row."""
    missed = Findings()
    for server, fault, sent, right in [("s1", "reordered", False, True),
                                       ("s1", "reordered", True, False),
                                       ("s0", "reordered", False, False), ("s1", "", False, False)]:
        answer = Answer(server, False, json.dumps([[0, NUMBER_UNIT]]))
        records = Records([], {}, {("boot", 7): 0}, {("boot", 7, f"{server}:0"): [answer]},
                          {("boot", 7 if sent else 8, "relays:0", 1)}, [])
        _check_answers({1: dict(server=server, fault=fault)}, {"made-up": records},
                       found := Findings())
        if right == bool(found.counts):
            missed.add("the judge is wrong about a mixed-up row", str((server, fault, sent)))
    return missed


def _check_answers(calls: dict[int, Table], robots: dict[str, Records], findings: Findings) -> None:
    for robot, records in robots.items():
        planned = {plan[:2] for plan in records.plans}
        for (boot, frame, server), answers in records.answers.items():
            for answer in answers:
                call = calls.pop(round(json.loads(answer.steps)[-1][1] / NUMBER_UNIT), None)
                where = f"{robot} frame {frame} from {server}: {call}"
                if not call or f"{call['server']}:0" != server or not (
                        _saw(call, records, records.captures[boot, frame])
                        or (_passes_the_adapter(call) and (boot, frame) not in planned)):
                    findings.add("served: the answer to another call", where)
                elif call["fault"] in ("short", "dropped"):
                    findings.add("served: an answer from a spoilt call", where)


def _passes_the_adapter(call: Table) -> bool:
    """Only the known row shows such a mix-up, and the tables have each answer before that check."""
    return bool(call["fault"] == "reordered" and call["server"] == "s1")


def _saw(call: Table, records: Records, capture_us: int) -> bool:
    """Whether the call had the trip and the place that the robot had at that capture."""
    at = bisect.bisect_left(records.motors, capture_us, key=lambda row: row.t_us)
    # The robot labels a frame when it has it, up to a tick later, and may know a new trip by then.
    near = [row for row in records.motors[max(0, at - 1):at + 2] if row.trip == call.get("trip")]
    return bool(near) and all(
        abs(row.to_goal_m - call["to_goal_m"]) - ROUNDING_M
        <= TOP_SPEED * abs(row.t_us - capture_us) / SECOND_US for row in near)


def _check_slots(scenario: Scenario, calls: list[Table], findings: Findings) -> None:
    """A call holds its slot until the model ends it, its server dies, or it times out."""
    mortal = {fault["target"] for fault in scenario.faults if fault["kind"] in ENDINGS}
    changes: dict[str, list[tuple[float, int]]] = defaultdict(list)
    for call in calls:
        if not (call["abandoned"] and call["server"] in mortal):
            ended = min(call["ended"], call["began"] + TIMEOUT_S)
            changes[f"{call['server']}:0"] += [(call["began"], 1), (ended, -1)]
    for server, steps in changes.items():
        running = 0
        for at, change in sorted(steps):
            running += change
            if running > scenario.servers[server]["slots"]:
                findings.add("served: more calls than slots", f"{server} at {at:.3f} s")
