"""When each node was under which fault, and when the host held up the bare timer."""

import bisect
import math
from collections import defaultdict
from collections.abc import Container
from pathlib import Path
from typing import NamedTuple

from findings import Findings
from scenario import SECOND_US, Scenario, Table, micros
from tables import small_table

DEATHS = ("kill", "power_loss", "wipe")
ENDINGS = (*DEATHS, "drain")
DISK_FAULTS = ("disk_stall", "disk_full")
FOREVER = 1 << 62
LAST_DRAIN_US = 2 * SECOND_US
CLOCKS_US = 10_000  # How far two machines' run clocks, or a fault and its record, may be apart.
HELD_UP_US = 8000
STALLED_US = 1000
TIMER_PERIOD_US = 500


class Span(NamedTuple):
    start: int
    end: int
    kind: str
    fault: Table


class Faults:
    def __init__(self, folder: Path, scenario: Scenario, findings: Findings) -> None:
        self.spans: dict[str, list[Span]] = defaultdict(list)
        times: dict[tuple[int, str], tuple[list[int], list[int]]] = defaultdict(lambda: ([], []))
        for row in small_table(folder / "faults.csv"):
            cells = scenario.targets(row["node"]) if row["kind"] == "radio_down" else []
            for node in cells or [row["node"]]:
                times[int(row["fault"]), node][int(row["undone"])].append(int(row["run_us"]))
        targets = [scenario.struck(fault) for fault in scenario.faults]
        for (index, node), (made, undone) in times.items():
            fault = scenario.faults[index]
            if node not in targets[index]:
                findings.add("faults: not made as the scenario says", f"{fault['kind']} of {node}")
            for start, end in zip(sorted(made), sorted(undone) + [FOREVER] * len(made)):
                self.spans[node].append(Span(start, end, fault["kind"], fault))

        # A relay with nobody to hand over to takes this long to exit, and only then starts again.
        self._last_drains = [
            (span.start, span.start + LAST_DRAIN_US) for relay in scenario.relays
            for span in self.during(relay, ("drain",), 0, FOREVER) if all(
                self.during(other, (*ENDINGS, "pause", "cut"), span.start, span.start)
                for other in scenario.relays)]

        # A cell's robots are silent for this long, however soon it is back.
        self._rejoins = [(span.start, span.start + micros(radio["rejoin_s"]))
                         for cell, radio in scenario.cells.items()
                         for span in self.spans.get(cell, [])]

        late = [(int(row["run_us"]), int(row["late_us"]))
                for row in small_table(folder / "timer.csv")]
        self._held_up = _merged([(due, due + by) for due, by in late if by >= HELD_UP_US])
        self._stalled = _merged([(due, due + by) for due, by in late if by >= STALLED_US])
        self._jittered = _merged([(due, due + by) for due, by in late])
        self.power_cuts: list[tuple[int, int]] = []  # Of whole machines, made from outside.

        # A robot's software sets these by its own reading of the scenario.
        self._settings: dict[tuple[str, str], list[Span]] = defaultdict(list)
        for fault, nodes in zip(scenario.faults, targets):
            for node in nodes if fault["kind"] in ("speed_limit", "pin") else ():
                lasts = micros(fault["for_s"]) if "for_s" in fault else FOREVER
                self._settings[node, fault["kind"]] += [Span(at, at + lasts, fault["kind"], fault)
                                                        for at in _due(fault, scenario.end_us)]

        # An invented fault would excuse missed ticks, and one that is left out tests nothing.
        for index, fault in enumerate(scenario.faults):
            if "at_step" in fault:
                continue
            if ":steering" in fault["target"]:
                struck = [at for node in targets[index] for at in times[index, node][0]]
                due = _due(fault, scenario.end_us)
                if not (all(any(-1000 <= at - planned <= SECOND_US for planned in due)
                            for at in struck)
                        and all(any(-1000 <= at - planned <= SECOND_US for at in struck)
                                or all(self.during(node, ENDINGS, planned, planned)
                                       for node in targets[index])  # Then none steers.
                                for planned in due if planned < scenario.end_us - SECOND_US)):
                    findings.add("faults: not made as the scenario says",
                                 f"{fault['kind']} of {fault['target']}: made {struck[:5]}")
                continue
            for node in targets[index]:
                due = _due(fault, scenario.end_us)
                made = sorted(times[index, node][0])
                surely_due = [at for at in due if at < scenario.end_us - SECOND_US]
                if not len(surely_due) <= len(made) <= len(due) or not all(
                        -1000 <= at - planned <= SECOND_US or self.held_up(at - SECOND_US, at)
                        for at, planned in zip(made, due)):
                    findings.add("faults: not made as the scenario says",
                                 f"{fault['kind']} of {node}: due {due[:5]}, made {made[:5]}")
                # One that strikes just as the run ends is no longer recorded.
                if fault["kind"] == "pause" and due[len(made):] == [scenario.end_us]:
                    self.spans[node].append(Span(scenario.end_us, FOREVER, "pause", fault))

    def held_up(self, start: int, end: int) -> bool:
        before_end = bisect.bisect_right(self._held_up, (end, FOREVER))
        return before_end > 0 and self._held_up[before_end - 1][1] >= start

    def stalled_us(self, start: int, end: int) -> int:
        return sum(max(0, min(end, woke) - max(start, due)) for due, woke in self._stalled)

    def delayed_us(self, start: int, end: int) -> int:
        """The most that the host can have delayed a thread: the timer sleeps through some of it."""
        first = max(0, bisect.bisect(self._jittered, (start, 0)) - 1)
        return sum(min(end, woke) - max(start, due) + TIMER_PERIOD_US
                   for due, woke in self._jittered[first:bisect.bisect(self._jittered, (end, 0))]
                   if woke > start)

    def blame_power_cuts(self, node: str, boots: list[tuple[int, int]]) -> None:
        """Takes a boot that ends during a machine's power cut to have been on that machine."""
        for (_, ended), (began, _) in zip(boots, boots[1:] + [(FOREVER, FOREVER)]):
            if any(start <= ended <= end for start, end in self.power_cuts):
                self.spans[node].append(Span(ended, began, "power_loss", {}))

    def during(self, node: str, kinds: Container[str], start: int, end: int) -> list[Span]:
        return [span for span in self.spans.get(node, [])
                if span.kind in kinds and span.start <= end and span.end >= start]

    def throughout(self, node: str, kinds: Container[str], start: int, end: int) -> list[Span]:
        return [span for span in self.during(node, kinds, start, end)
                if span.start + CLOCKS_US < start and span.end - CLOCKS_US > end]

    def troubled(self, node: str, start: int, end: int) -> bool:
        return any(span.kind != "pin" and span.start <= end and span.end >= start
                   for span in self.spans.get(node, []))

    def speed_limit(self, node: str, start: int, end: int) -> float:
        """The lowest that was in force all through that time."""
        return min((span.fault["to"] for span in self._settings.get((node, "speed_limit"), [])
                    if span.start < start and end < span.end), default=math.inf)

    def speed_limits(self, node: str, start: int, end: int) -> set[float]:
        """Each that was in force at some moment of that time."""
        return {span.fault["to"] for span in self._settings.get((node, "speed_limit"), [])
                if span.start <= end and start <= span.end}

    def pins(self, node: str, group: Table, start: int, end: int) -> list[Table]:
        """Each that held at some moment of that time: the file's last in force, or the group's."""
        spans = self._settings.get((node, "pin"), [])
        changes = [at for span in spans for at in (span.start, span.end) if start < at <= end]
        return [next((span.fault for span in reversed(spans) if span.start <= at < span.end), group)
                for at in (start, *changes)]

    def calms(self, end_us: int) -> list[tuple[int, int]]:
        """The stretches after a fault in which none is in force. One that stays does not count."""
        storms = _merged([(span.start, span.start if span.end == FOREVER else span.end)
                          for spans in self.spans.values() for span in spans]
                         + self._last_drains + self._rejoins)
        next_starts = [start for start, _ in storms[1:]] + [end_us]
        return [(end, until) for (_, end), until in zip(storms, next_starts)]


def _due(fault: Table, end_us: int) -> list[int]:
    first, period = micros(fault.get("at_s", 0)), micros(fault.get("every_s", 0))
    count = math.floor((end_us - first) / period) + 1 if period else 1
    return [first + turn * period for turn in range(count) if first <= end_us]


def _merged(spans: list[tuple[int, int]]) -> list[tuple[int, int]]:
    merged: list[tuple[int, int]] = []
    for start, end in sorted(spans):
        if merged and start <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(end, merged[-1][1]))
        else:
            merged.append((start, end))
    return merged
