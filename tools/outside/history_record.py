"""The region that history.py deploys, and the record that a run of it leaves.

Times are seconds since the run began.
"""

import json
from bisect import bisect
from pathlib import Path
from typing import Any, NamedTuple

SITES = {"leeds": ("leeds-a", "leeds-b", "leeds-c"), "york": ("york-a", "york-b")}
RELAYS = [relay for relays in SITES.values() for relay in relays]
SPEED = 0.8
LIMITS = (0.5, 0.3)
ROUNDED = 3e-6
ROS = "leeds-ros"
VDA = "york-vda"  # A fleet manager drives it. It is outside every area, and its x is its odometer.
SPARED = "york-picker-2"  # No fault strikes it, so that its archive is due within a minute.


class Robot(NamedTuple):
    site: str  # Whose relays it dials.
    name: str
    key_of: str
    radios: int = 1


class Server(NamedTuple):
    logged_as: str
    version: str
    sites: tuple[str, ...]  # Those that it may serve.


# By machine. The sites use the same names. Each stray has a key of Leeds, and dials York.
ROBOTS = {f"{robot.site}-{robot.name}": robot for robot in (
    Robot("leeds", "picker-1", "leeds", 2), Robot("leeds", "picker-2", "leeds"),
    Robot("leeds", "tug", "leeds"), Robot("leeds", "ros", "leeds"),
    Robot("york", "picker-1", "york", 2), Robot("york", "picker-2", "york"),
    Robot("york", "vda", "york"), Robot("york", "stray", "leeds"))}
FLEET = [machine for machine, robot in ROBOTS.items() if robot.site == robot.key_of]
SERVERS = {"own": Server("own", "nav-1", ("leeds",)), "stray": Server("stray", "nav-1", ()),
           "pod-1": Server("zone:pod-1", "nav-1", tuple(SITES)),
           "pod-2": Server("zone:pod-2", "nav-2", tuple(SITES))}

Event = dict[str, Any]  # It has a `kind`, and the times at which it `began` and `ended`.


class Answer(NamedTuple):
    turn: float
    at: float
    server: str
    captured: float
    rows: int  # Of its call.


class Span(NamedTuple):
    """The wheels surely had these speeds from one time until the other."""
    began: float
    ended: float
    v: float
    w: float
    asked_v: float  # The command that they were heading for.
    asked_w: float

    @property
    def planned(self) -> bool:
        """The robots' limits let a brake end any turn in one step."""
        return bool(self.asked_v and self.asked_w)


class Record:
    robots, fleet, servers = ROBOTS, FLEET, SERVERS

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.events: list[Event] = sorted(
            map(json.loads, (folder / "history.jsonl").read_text().splitlines()),
            key=lambda event: float(event["began"]))
        self.began_us: int = self.of("start")[0]["began_us"]
        self.ended: float = self.of("end")[0]["began"]
        self.wheels = {machine: [
            Span(self._time(began), self._time(ended), *map(float, speeds))
            for began, ended, *speeds in self._lines(f"{machine}.base", "wheels", 6)]
            for machine in self.robots}
        self.ros_states = [(self._time(at), json.loads(text))
                           for at, text in self._lines(f"{ROS}.base", "state", 2)]
        self.vda_states = [(self._time(at), json.loads(text))
                           for at, text in self._lines("broker.manager", "state", 2)]
        self.answers = {machine: sorted(
            Answer(float(turn), self._time(at), server, float(x), int(rows))
            for server in self.servers
            for at, robot, x, turn, rows in self._lines(f"{server}.model", "answer", 5)
            if int(robot) == index) for index, machine in enumerate(self.robots)}

    def of(self, *kinds: str) -> list[Event]:
        return [event for event in self.events if event["kind"] in kinds]

    def faults(self, began: float, ended: float) -> list[Event]:
        return [fault for fault in self.of("fault")
                if fault["began"] < ended and fault["ended"] > began]

    def struck(self, began: float, ended: float) -> set[str]:
        """The loss of one radio of two does not count."""
        return {name for fault in self.faults(began, ended) for name in fault["victims"]
                if fault["how"] != "radio"}

    def motion(self, machine: str, began: float, ended: float) -> list[Span]:
        spans = self.wheels[machine]
        first = max(0, bisect(spans, (began,)) - 1)
        return [span for span in spans[first:bisect(spans, (ended,))]
                if (span.v or span.w) and began < min(span.ended, ended)]

    def plans(self, machine: str, v: float, w: float) -> list[Answer]:
        """The answers to this robot that have that command's curve, but for rounding. A robot that
        still brakes for a limit turns as if it were under that."""
        answers = self.answers[machine]
        return [answer for speed in {v, *(limit for limit in LIMITS if limit < v)}
                for answer in answers[bisect(answers, ((w * SPEED - ROUNDED) / speed,)):
                                      bisect(answers, ((w * SPEED + ROUNDED) / speed,))]]

    def drivers(self, machine: str, span: Span) -> list[Answer]:
        """Those that can have given its command, for the newest frame that has any."""
        answers = [each for each in self.plans(machine, span.asked_v, span.asked_w)
                   if each.at < span.began] if span.planned else []
        return [each for each in answers
                if each.captured == max(one.captured for one in answers)]

    def _time(self, at_us: str) -> float:
        return (int(at_us) - self.began_us) / 1e6

    def _lines(self, name: str, word: str, fields: int) -> list[list[str]]:
        return [line.split(" ", fields)[1:] for line in
                (self.folder / f"{name}.txt").read_text().splitlines() if line.startswith(word)]
