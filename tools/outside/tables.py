"""Reads the tables of `leash export`, a robot at a time, and checks their form."""

import csv
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from findings import Findings

COLUMNS = {
    "motors": "robot,boot,tick,t_us,run_us,v,w,source,frame,trip,to_goal_m",
    "log": "robot,boot,tick,v,w,source,frame,model_version,server,relay,epoch,confirmed",
    "frames": "robot,boot,frame,t_us",
    "answers": "server,robot,boot,frame,model_version,bad,steps",
    "plans": "relay,robot,boot,epoch,frame",
    "wheels": "robot,t_us,run_us,v,w",
    "commands": "person,robot,boot,frame,step_us,v,w",
    "takeovers": "person,robot,run_us,event",
}
LATER_TABLES = ("wheels", "commands", "takeovers")  # Earlier releases lack them.
NONE = -1  # An empty cell.

csv.field_size_limit(1 << 26)  # An oversized answer is one cell.


class Motor(NamedTuple):
    boot: str
    tick: int
    t_us: int
    run_us: int
    v: float
    w: float
    source: str
    frame: int
    trip: int
    to_goal_m: float
    link_us: int = 0  # From `t_us` until the base took it, at `run_us`.
    wheels: tuple[float, float] | None = None  # Their speeds just before that.

    @property
    def came_us(self) -> int:
        """On the robot's clock."""
        return self.t_us + self.link_us

    @property
    def sent_us(self) -> int:
        """On the run's clock."""
        return self.run_us - self.link_us


class Credit(NamedTuple):
    frame: int
    model_version: str
    server: str
    relay: str
    epoch: int
    person: str = ""


class Takeover(NamedTuple):
    person: str
    run_us: int
    event: str


class Logged(NamedTuple):
    v: float
    w: float
    source: str
    credit: Credit | None
    confirmed: bool


class Answer(NamedTuple):
    model_version: str
    bad: bool
    steps: str


@dataclass
class Records:
    """All that the tables say about one robot. Each key begins with the boot."""

    motors: list[Motor]
    log: dict[tuple[str, int], list[Logged]]
    captures: dict[tuple[str, int], int]
    answers: dict[tuple[str, int, str], list[Answer]]
    plans: set[tuple[str, int, str, int]]
    witnessed: list[Motor]  # `motors` and the commands between ticks.
    # Each is one step, and its length.
    commands: dict[tuple[str, int, str], tuple[list[list[float]], int]] = field(
        default_factory=dict)
    takeovers: list[Takeover] = field(default_factory=list)


class Tables:
    def __init__(self, folder: Path, findings: Findings) -> None:
        self.lines: dict[str, dict[str, list[str]]] = {}
        for name, columns in COLUMNS.items():
            path = folder / f"{name}.csv"
            lines = _lines(path) if name not in LATER_TABLES or path.exists() else iter([columns])
            header = next(lines, "").rstrip("\r\n")
            if not (header + ",").startswith(columns + ","):
                findings.add("form: header", f"{name}.csv has {header}")
            place = columns.split(",").index("robot")
            by_robot = self.lines[name] = defaultdict(list)
            for line in lines:
                by_robot[line.split(",", 2)[place]].append(line)

    def robots(self) -> set[str]:
        return {robot for by_robot in self.lines.values() for robot in by_robot}

    def records(self, robot: str) -> Records:
        """Raises ValueError on a row of the wrong form."""
        def rows(name: str) -> Iterator[list[str]]:
            return csv.reader(self.lines[name].get(robot, []))

        records = Records([], {}, {}, {}, set(), [])
        motors = map(_motor, rows("motors"))
        if robot in self.lines["wheels"]:
            motors = map(_with_wheels, zip(motors, rows("wheels"), strict=True))
        for motor in motors:
            records.witnessed.append(motor)
            if motor.tick != NONE or motor.source == "watchdog":
                records.motors.append(motor)
            elif not records.motors or motor.source != "plan":
                raise ValueError(f"motors.csv: {motor}")
        credits: dict[tuple[str, ...], Credit] = {}
        for row in rows("log"):
            _, boot, tick, v, w, source, frame, version, server, relay, epoch, sure = row[:12]
            cells = (frame, version, server, relay, epoch, *row[12:13])
            credit = credits.get(cells)
            if credit is None and frame:
                credit = Credit(int(frame), _text(version), _text(server), relay, int(epoch),
                                *row[12:13])
                credits[cells] = credit
            if sure not in ("0", "1") or not (
                    source == "stop" or (source in ("plan", "brake") and credit)):
                raise ValueError(f"log.csv: {row}")
            records.log.setdefault((boot, int(tick)), []).append(
                Logged(float(v), float(w), source, credit, sure == "1"))
        for _, boot, frame, t_us, *_ in rows("frames"):
            if (boot, int(frame)) in records.captures:
                raise ValueError(f"frames.csv: frame {frame} of {boot} is there twice")
            records.captures[boot, int(frame)] = int(t_us)
        for server, _, boot, frame, version, bad, steps, *_ in rows("answers"):
            if bad not in ("0", "1"):
                raise ValueError(f"answers.csv: bad is {bad}")
            records.answers.setdefault((boot, int(frame), _text(server)), []).append(
                Answer(_text(version), bad == "1", steps))
        for relay, _, boot, epoch, frame, *_ in rows("plans"):
            records.plans.add((boot, int(frame), relay, int(epoch)))
        for person, _, boot, frame, step_us, v, w, *_ in rows("commands"):
            records.commands[boot, int(frame), person] = [[float(v), float(w)]], int(step_us)
        for person, _, run_us, event, *_ in rows("takeovers"):
            records.takeovers.append(Takeover(person, int(run_us), event))
        return records


def small_table(path: Path) -> list[dict[str, str]]:
    with path.open(newline="", encoding="utf-8") as file:
        return [{key: _text(cell) for key, cell in row.items()} for row in csv.DictReader(file)]


def _text(cell: str) -> str:
    return cell[1:] if cell[:1] == "'" and cell[1:2] in tuple("=+-@\t\r") else cell


def _lines(path: Path) -> Iterator[str]:
    with path.open(newline="", encoding="utf-8") as file:
        for line in file:
            while line.count('"') % 2:
                line += next(file, '"')
            yield line


def _with_wheels(rows: tuple[Motor, list[str]]) -> Motor:
    motor, (_, t_us, run_us, v, w, *_) = rows
    if int(run_us) != motor.run_us or not math.isfinite(float(v) + float(w)):
        raise ValueError(f"wheels.csv: {rows[1]}")
    return motor._replace(link_us=max(0, int(t_us) - motor.t_us), wheels=(float(v), float(w)))


def _motor(row: list[str]) -> Motor:
    _, boot, tick, t_us, run_us, v, w, source, frame, trip, to_goal = row[:11]
    motor = Motor(boot, int(tick) if tick else NONE, int(t_us), int(run_us), float(v), float(w),
                  source, int(frame) if frame else NONE, int(trip) if trip else NONE,
                  float(to_goal) if to_goal else 0.0)
    if (source not in ("plan", "brake", "stop", "watchdog") or not boot
            or (source == "watchdog" and tick) or bool(trip) != bool(to_goal)
            or (source in ("plan", "brake") and not frame)
            or not math.isfinite(motor.v + motor.w + motor.to_goal_m)):
        raise ValueError(f"motors.csv: {row}")
    return motor
