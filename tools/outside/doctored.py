"""Shows that the judge catches a wrong record: each case changes a clean run's tables once."""

import csv
import json
from collections.abc import Callable
from itertools import pairwise
from pathlib import Path

from beat import BRIEF_STALL
from findings import Findings
from judge import judge
from motion import braked
from scenario import LIMITS, TICK_US, Limits

Row = dict[str, str]
NOT_FULLY = "P3: not braking at the full rate"
AFTER_A_CANDIDATE = "P5: confirmed beside or after a candidate"
AT_REST = ("stop", "stop", "stop")
NAMES = ("motors", "log", "frames", "answers", "plans", "faults", "timer", "wheels", "commands",
         "takeovers", "orders")


class Run:
    """A scenario and its tables, with a few rows of one robot picked out."""

    def __init__(self, scenario: Path, folder: Path, robot: str) -> None:
        self.scenario = scenario.read_text()
        self.report = json.loads(folder.with_name("report.json").read_text())
        self.tables: dict[str, list[Row]] = {}
        self.columns: dict[str, list[str]] = {}
        for name in NAMES:
            with (folder / f"{name}.csv").open(newline="", encoding="utf-8") as file:
                reader = csv.DictReader(file)
                self.tables[name], self.columns[name] = list(reader), list(reader.fieldnames or [])
        self.rows = [row for row in self.tables["motors"] if row["robot"] == robot and (
            row["tick"] or row["source"] == "watchdog")]
        self.plan = [row for row in self.rows if row["source"] == "plan"][80]
        self.lease = [row for row in self.rows if row["frame"] == self.plan["frame"]]
        self.later = self.rows[self.rows.index(self.lease[-1]):]
        self.brake = next(row for last, row in pairwise(self.tables["motors"])
                          if last["source"] == row["source"] == "brake" and float(row["v"]) > 0.3)

    def named(self, table: str, like: Row, *keys: str) -> list[Row]:
        return [row for row in self.tables[table]
                if all(row[key] == like[key] for key in ("boot", *keys))]

    def of_plan(self, *tables: str) -> list[Row]:
        return [row for table in tables for row in self.named(table, self.plan, "frame")]

    def both(self, row: Row) -> list[Row]:
        """A command and its row of the log, so that the two still agree after a change."""
        return [row, *self.named("log", row, "tick")]

    def drop(self, rows: list[Row]) -> None:
        gone = {id(row) for row in rows}
        for table in self.tables.values():
            table[:] = [row for row in table if id(row) not in gone]

    def save(self, folder: Path) -> None:
        (folder / "scenario.toml").write_text(self.scenario)
        (folder / "report.json").write_text(json.dumps(self.report))
        for name, rows in self.tables.items():
            with (folder / f"{name}.csv").open("w", newline="", encoding="utf-8") as file:
                writer = csv.DictWriter(file, self.columns[name])
                writer.writeheader()
                writer.writerows(rows)


Cases = list[tuple[str, Callable[[Run], None]]]


def put(rows: list[Row], **cells: object) -> None:
    for row in rows:
        row.update({key: str(value) for key, value in cells.items()})


def add(rows: list[Row], key: str, amount: float) -> None:
    for row in rows:
        row[key] = str(type(amount)(row[key]) + amount)


def age_frame(run: Run, row: Row, age_us: int) -> None:
    put(run.named("frames", row, "frame"), t_us=int(row["t_us"]) - age_us)


def where(run: Run, table: str, **cells: str) -> list[Row]:
    return [row for row in run.tables[table] if cells.items() <= row.items()]


def stall_disk(run: Run) -> None:
    for row in where(run, "faults", kind="disk_stall"):
        row["node"] = "pickers:0"


def drain_in_vain(run: Run) -> None:
    for row in where(run, "faults", kind="drain"):
        row["node"] = "pickers:0"


def end_braking_early(run: Run) -> None:
    """The base's last row goes, though no command came before it was due."""
    rows = where(run, "motors", robot="pickers:1", source="watchdog")
    run.drop([next(row for row in rows if not float(row["v"]) and not float(row["w"]))])


def void_start(run: Run, spare_us: int, stall_at_us: int, late_us: int) -> None:
    """A plan's first command reaches no motor, the robot falls silent, and the timer is late."""
    first = run.lease[0]
    place = run.rows.index(first)
    put(run.both(first)[1:], confirmed=0)
    run.drop([first] + [each for row in run.rows[place + 1:place + 17] for each in run.both(row)])
    age_frame(run, first, 500_000 - spare_us)
    run.tables["timer"].append(dict.fromkeys(run.columns["timer"], "0"))
    put(run.tables["timer"][-1:], run_us=int(first["run_us"]) + stall_at_us, late_us=late_us)


def leave_late(run: Run, *sources: str, stall_us: int = 21_000, ticks: int = 1) -> None:
    """Of the first three commands with those sources, the second reaches no motor and is
    unconfirmed, as the timer is late. The robot goes on at once."""
    place = next(at for at in range(2, len(run.rows))
                 if tuple(row["source"] for row in run.rows[at - 1:at + 2]) == sources)
    late = run.rows[place:place + ticks]
    for row in late:
        put(run.both(row)[1:], confirmed=0)
    run.drop(late)
    if stall_us:
        run.tables["timer"].append(dict.fromkeys(run.columns["timer"], "0"))
        put(run.tables["timer"][-1:], run_us=late[0]["run_us"], late_us=stall_us)


def set_off_late(run: Run) -> None:
    """Between two zeros, the late command is a plan's."""
    leave_late(run, *AT_REST)
    put(where(run, "log", robot="pickers:0", confirmed="0"), **{
        key: run.both(run.plan)[1][key] for key in run.columns["log"]
        if key not in ("tick", "confirmed")})


def shorten(run: Run, quarters: int, last_late_us: int, late_us: int) -> None:
    """A step in the middle of a stop is short, and the rest of that stop follows from it."""
    rows = where(run, "motors", robot=run.brake["robot"])
    place = rows.index(run.brake) + 1
    add([run.brake], "t_us", last_late_us)
    add([rows[place]], "t_us", late_us)
    share = 1 - quarters / 4
    for last, row in zip(rows[place - 1:], rows[place:]):
        if row["source"] != "brake":
            break
        put(run.both(row), **{key: f"{braked(float(last[key]), share * TICK_US, axis):.6f}"
                              for key, axis in zip("vw", Limits(LIMITS).axes)})
        share = 1


# Quarters left out, how late the last command and this one left, and whether that leaves no time.
SHORT_STEPS = [(1, 12_000, 6100, True), (2, 14_000, 3100, True), (1, 0, 0, False),
               (1, 7000, 1100, False), (2, 12_000, 1100, False), (3, 14_000, 0, False),
               (1, 12_000, 14_000, False)]

CASES: Cases = [
    ("P1: too old at the start", lambda run: age_frame(run, run.lease[0], 500_001)),
    ("P1: a tick ends after the expiry", lambda run: age_frame(
        run, [row for row in run.lease if row["source"] == "plan"][-1], 1_481_000)),
    ("P1: no such frame", lambda run: run.drop(run.of_plan("frames"))),
    ("P2: frame not newer",
     lambda run: put(run.of_plan("motors", "log", "answers", "plans"), frame=1)),
    ("P2: an earlier epoch drove", lambda run: put(run.of_plan("log", "plans"), epoch=0)),
    (NOT_FULLY, lambda run: add(run.both(run.brake), "v", 0.001)),
    ("P3: a stop that moves", lambda run: put(run.both(run.rows[1]), w=0.001)),
    ("P3: not at rest within 300 ms", lambda run: add([run.brake], "t_us", 320_000)),
    ("P3: the base braked late",
     lambda run: add(where(run, "motors", source="watchdog"), "t_us", 5000)),
    ("P3: left moving", lambda run: run.drop(run.rows[run.rows.index(run.plan) + 1:])),
    ("P4: commanded before the base was at rest", end_braking_early),
    ("drain: the robot ran on", drain_in_vain),
    ("P4: too fast", lambda run: put(run.both(run.plan), v=1.00001)),
    ("P4: too sudden", lambda run: put(run.both(
        next(row for row in run.rows if row["source"] == "plan")), v=0.0301)),
    ("P4: skipped ticks", lambda run: run.drop(run.both(run.rows[2]))),
    ("P4: skipped ticks", lambda run: run.drop(where(run, "faults", node="pickers:2"))),
    ("P4: skipped ticks", lambda run: void_start(run, 2300, 500, 900)),
    ("P4: skipped ticks", lambda run: void_start(run, 2300, 500, 2500)),
    ("P4: skipped ticks", lambda run: void_start(run, 2300, 4000, 3000)),
    ("P4: skipped ticks", lambda run: void_start(run, 1000, 500, 2500)),
    ("P4: skipped ticks", lambda run: void_start(run, 6000, 500, 2500)),
    ("P4: skipped ticks", lambda run: void_start(run, 18_000, 17_000, 1500)),
    ("P4: late tick", lambda run: add([run.plan], "t_us", 20_100)),
    ("P4: no command after a start", lambda run: run.drop(where(run, "motors", robot="pickers:0"))),
    ("P5: not in the log", lambda run: run.drop(run.both(run.plan)[1:])),
    ("P5: not in the log", lambda run: add(run.both(run.plan)[1:], "w", 1e-6)),
    ("P5: not in the log", lambda run: run.drop(
        [row for row in where(run, "log", confirmed="0") if row["source"] != "stop"])),
    ("P5: confirmed, but it reached no motor", lambda run: run.drop([run.rows[2]])),
    (AFTER_A_CANDIDATE, lambda run: put(where(run, "log", confirmed="0"), confirmed=1)),
    (AFTER_A_CANDIDATE, lambda run: leave_late(run, *AT_REST, stall_us=0)),
    (AFTER_A_CANDIDATE, lambda run: leave_late(run, *AT_REST, ticks=2)),
    (AFTER_A_CANDIDATE, lambda run: leave_late(run, "stop", "stop", "plan")),
    (AFTER_A_CANDIDATE, lambda run: leave_late(run, "brake", "stop", "stop")),
    (AFTER_A_CANDIDATE, lambda run: leave_late(run, "brake", "brake", "stop")),
    (AFTER_A_CANDIDATE, lambda run: leave_late(run, "plan", "plan", "plan")),
    (AFTER_A_CANDIDATE, set_off_late),
    ("P5: unconfirmed after a clean exit",
     lambda run: put(where(run, "log", robot="pickers:0")[-5:], confirmed=0)),
    ("P5: unconfirmed after a clean exit",
     lambda run: put(where(run, "log", robot="pickers:0")[-1:], confirmed=0)),
    ("P5: one plan has two credits", lambda run: put(run.both(run.lease[-1])[1:], server="pool:9")),
    ("P5: the relay sent no such plan", lambda run: add(run.of_plan("log"), "epoch", 1)),
    ("P5: the relay sent no such plan", lambda run: put(run.of_plan("plans"), relay="relays:9")),
    ("P5: the server gave no such answer", lambda run: put(run.of_plan("log"), server="pool:9")),
    ("P5: the server gave no such answer", lambda run: put(run.of_plan("log"), model_version="x")),
    ("P5: not the server's version",
     lambda run: put(run.of_plan("log", "answers"), model_version="x")),
    ("P5: a bad answer was taken", lambda run: put(run.of_plan("answers"), bad=1)),
    ("P5: a lease does not follow from its answer", lambda run: put(
        run.of_plan("answers"),
        steps=where(run, "answers", robot="pickers:4", bad="0")[0]["steps"])),
    ("P5: a plan started that no disk can have synced", stall_disk),
    ("instruction: an ended trip's plan drove",
     lambda run: put(run.rows[run.rows.index(run.plan) - 5:], trip="", to_goal_m="")),
    ("faults: not made as the scenario says",
     lambda run: run.drop(where(run, "faults", node="relays:0"))),
    ("form: bad row", lambda run: put([run.plan], v="nan")),
    ("form: bad row", lambda run: put([run.brake], tick="")),
    ("form: no such robot", lambda run: put(run.of_plan("plans"), robot="ghost:0")),
    ("form: header", lambda run: run.columns["plans"].append(run.columns["plans"].pop(3))),
]
FIGURES = ("metres", "metres_per_server_s", "trips_per_hour", "stops_per_100m", "fresh_share",
           "wait_p99_s", "wait_max_s", "pool_busy", "missed_ticks", "broken_promises",
           "jolts_per_m", "unleased_share")


def check_cases(cases: Cases, scenario: Path, tables: Path, robot: str) -> Findings:
    """A case proves its rule only if the true records pass."""
    missed = judge(scenario, tables, simulated=True)[0]
    folder = tables.with_name("doctored")
    folder.mkdir()
    for place, (rule, doctor) in enumerate(cases):
        run = Run(scenario, tables, robot)
        doctor(run)
        run.save(folder)
        if rule not in judge(folder / "scenario.toml", folder, folder / "report.json",
                             simulated=True)[0].counts:
            missed.add("the judge missed a doctored table", f"case {place}: {rule}")
    return missed


def check_doctored(scenario: Path, tables: Path, report: Path) -> Findings:
    """For scenarios/small.toml."""
    missed = check_cases(CASES, scenario, tables, "pickers:0")
    folder = tables.with_name("doctored")
    run = Run(scenario, tables, "pickers:0")
    void_start(run, 14_300, 500, 14_500)
    run.save(folder)
    if {"P4: skipped ticks", BRIEF_STALL} & judge(scenario, folder)[0].counts.keys():
        missed.add("the judge blamed a robot for its host's stall", "of 14.5 ms")
    leave_late(run := Run(scenario, tables, "pickers:0"), *AT_REST)
    run.save(folder)
    for rule in judge(scenario, folder)[0].counts:
        missed.add("the judge blamed a resting robot for a late zero", rule)
    for *step, right in SHORT_STEPS:
        shorten(run := Run(scenario, tables, "pickers:0"), *step)
        run.save(folder)
        for simulated in (False, True):
            found = judge(scenario, folder, simulated=simulated)[0]
            named = f"boot {run.brake['boot']} tick {int(run.brake['tick']) + 1} "
            if right == any(named in each for each in found.examples.get(NOT_FULLY, [])):
                missed.add("the judge is wrong about a short step", str(step))
    for name in FIGURES:
        figures = json.loads(report.read_text())
        least = dict(missed_ticks=1000, jolts_per_m=1).get(name, 0.05)
        figures[name] += max(0.1 * figures[name], least)
        (folder / "report.json").write_text(json.dumps(figures))
        if f"report: {name}" not in judge(scenario, tables, folder / "report.json")[0].counts:
            missed.add("the judge missed a doctored figure", name)
    for by_ms in (-1, 1):
        figures = json.loads(report.read_text())
        fresh = figures["promises"]["fresh"]
        ours = judge(scenario, tables)[1]["promises.fresh.oldest_at_end_ms"]
        fresh["oldest_at_end_ms"] = (ours if by_ms < 0 else 1500) + by_ms
        (folder / "report.json").write_text(json.dumps(figures))
        if "report: oldest_at_end_ms" not in judge(
                scenario, tables, folder / "report.json")[0].counts:
            missed.add("the judge missed a doctored figure", f"oldest_at_end_ms, by {by_ms}")
    return missed
