"""P4's beat: a running robot gives a command on every tick."""

from dataclasses import dataclass
from itertools import pairwise

from faults import DEATHS, ENDINGS
from robot import Robot, on_run_clock
from scenario import SECOND_US, TICK_US, micros
from tables import Motor

START_US = 10 * SECOND_US
BOOT_US = 100_000  # From waking to a first tick.
DRAIN_US = SECOND_US  # A drained robot has only to brake and to close its log.
SILENT_TICKS = 16  # After a freeze the robot waits for its base to come to rest.
BRIEF_US = 12_000  # No stall of this length costs a tick.
BRIEF_STALL = "P4: a stall of 12 ms or less cost a tick"


@dataclass
class Missed:
    """A tick with no command was either missed or spent waiting, which the tables do not tell."""

    at_least: int = 0
    at_most: int = 0
    latest_us: int = 0


def check_beat(robot: Robot) -> Missed:
    missed = Missed()
    for rows in robot.boots.values():
        for row in rows:
            late_us = row.t_us - robot.tick_start(row)
            if late_us > missed.latest_us:
                missed.latest_us = late_us
            if late_us > TICK_US:
                missed.at_least += 1
                missed.at_most += 1
                if not excused(robot, row.run_us - late_us, row.run_us):
                    robot.broke("P4: late tick", row, f"{late_us} us")
                elif _only_brief(robot, row.run_us - late_us, row.run_us):
                    robot.broke(BRIEF_STALL, row, f"{late_us} us late")
        for last, row in pairwise(rows):
            if row.tick <= last.tick:
                robot.broke("P4: a tick came twice", row)
            elif row.tick > last.tick + 1:
                _check_gap(robot, last, row.tick - last.tick - 1, missed)
    _check_lifetimes(robot, missed)
    return missed


def excused(robot: Robot, start: int, end: int) -> bool:
    start, end = start - TICK_US, end + TICK_US
    return robot.faults.held_up(start, end) or bool(
        robot.faults.during(robot.name, ("pause",), start, end))


def _only_brief(robot: Robot, start: int, end: int) -> bool:
    """All pauses and stalls near that time add up to no more than the robot must ride out."""
    start, end = start - TICK_US, end + TICK_US
    pauses = robot.faults.during(robot.name, ("pause",), start, end)
    return sum(span.end - span.start for span in pauses) + robot.faults.delayed_us(
        start - BRIEF_US, end + BRIEF_US) <= BRIEF_US


def _check_gap(robot: Robot, last: Motor, ticks: int, missed: Missed) -> None:
    """The first tick of a gap needs an excuse, and so does one in each 17 after it."""
    missed.at_most += ticks
    missed.at_least += max(0, ticks - SILENT_TICKS)
    start = on_run_clock(robot.tick_start(last), last)
    if excused(robot, start + TICK_US, start + 2 * TICK_US) and _only_brief(
            robot, start + TICK_US, start + 2 * TICK_US):
        robot.broke(BRIEF_STALL, last, f"{ticks} skipped after this one")
    unexcused = SILENT_TICKS
    for tick in range(1, ticks + 1):
        at = start + tick * TICK_US
        unexcused = 0 if excused(robot, at, at + TICK_US) else unexcused + 1
        if unexcused > SILENT_TICKS:
            robot.broke("P4: skipped ticks", last, f"{ticks} after this one")
            return


def _check_lifetimes(robot: Robot, missed: Missed) -> None:
    """Only a fault ends a boot, and a robot that should be up is."""
    faults, end_us = robot.faults, robot.scenario.end_us
    boots = list(robot.boots.values())
    for rows, last_row_us in zip(boots, [0] + [rows[-1].run_us for rows in boots]):
        # A boot's first ticks are silent while its base still brakes.
        last, began_us = rows[-1], rows[0].sent_us - (min(rows[0].tick, SILENT_TICKS) + 1) * TICK_US
        # A frozen robot acts on a drain when it wakes, which can be long after, or before any row.
        # But if it is killed first, the drain is not for its next boot.
        deaths = faults.during(robot.name, DEATHS, 0, began_us)
        ended_us = max([last_row_us] + [span.start for span in deaths])
        frozen = faults.during(robot.name, ("pause",), began_us - BOOT_US, began_us + TICK_US)
        began_us = min([began_us] + [max(span.start - TICK_US, ended_us) for span in frozen])
        # No robot starts while it is drained, so a drain that is still in force is for this boot.
        began_us = min([began_us] + [span.start for span in faults.during(
            robot.name, ("drain",), rows[0].run_us, rows[0].run_us)])
        until = min([span.start for span in faults.spans.get(robot.name, [])
                     if span.kind in ENDINGS and span.start >= began_us
                     and (span.kind == "drain" or span.start >= last.run_us - TICK_US)] + [end_us])
        ticks = (until - last.run_us) // TICK_US - 1
        if ticks > 0:
            _check_gap(robot, last, ticks, missed)
        # No drain excuses an end that comes much later. Counting ticks leaves a freeze out.
        if sum(row.run_us > until for row in rows) > DRAIN_US // TICK_US and until < end_us:
            robot.broke("drain: the robot ran on", last, f"since {until} us")
    if len(boots) > 1 + len(faults.during(robot.name, ENDINGS, 0, end_us + SECOND_US)):
        robot.broke("P4: restarted with no fault", boots[-1][0])

    away = faults.during(robot.name, (*ENDINGS, "pause"), 0, end_us)
    missed.at_most += sum((min(span.end, end_us) - span.start) // TICK_US + 2 for span in away
                          if span.kind == "pause" and not any(
                              rows[0].run_us < span.start < rows[-1].run_us for rows in boots))
    first_us = micros(robot.group["start_at_s"])
    for up_us in [first_us] + [span.end for span in away if span.end > first_us]:
        by_us = up_us + START_US
        if by_us < end_us and not any(
                span.start < by_us and span.end > up_us for span in away) and not any(
                rows[0].run_us < by_us and rows[-1].run_us > up_us for rows in boots):
            robot.findings.add("P4: no command after a start", f"{robot.name} at {up_us} us")
