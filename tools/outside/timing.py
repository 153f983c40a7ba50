"""When ticks ran. One is late only after a stall, while the steps of a ramp need the time."""

import math
from collections.abc import Iterator
from itertools import pairwise

from motion import (LONGEST_WAIT_US, QUARTERS, ROUNDING, STOP_US, braked, eased_ticks, lost_command,
                    quarters_short, sudden_pairs, time_needed_us)
from robot import PROMPT_US, Robot, on_run_clock
from scenario import TICK_US
from tables import NONE

WAITED = "timing: a tick waited over 7.7 ms"


def check_timing(robot: Robot) -> None:
    """For simulated runs. A real host's own delays cannot be told from the robot's."""
    linear = robot.limits.axes[0]
    for before, (last, row), could_shorten in zip(robot.motors[:1] + robot.motors,
                                                  pairwise(robot.motors), _could_shorten(robot)):
        if row.tick == NONE:
            continue
        if last.source == "plan" and (last.boot, last.tick + 1) == (row.boot, row.tick) and (
                not robot.limits.only_times_out and not row.wheels):
            wheels = braked(last.v, row.t_us - robot.holds_us(last) - PROMPT_US, linear)
            if abs(row.v) > abs(wheels) + linear.rise * (row.source == "plan") + ROUNDING:
                robot.broke("timing: a command jerked a base that had begun to brake", row)
        start = on_run_clock(robot.tick_start(row), row)
        late_us = row.sent_us - start
        if late_us <= PROMPT_US or robot.faults.during(robot.name, ("pause",), start, row.sent_us):
            continue
        # A late command is waited for until a keeper has answered, and also if it was discarded.
        awaited = (robot.limits.keeper or row.tick > last.tick + 1) and robot.faults.during(
            robot.name, ("pause",), start - TICK_US, start)
        step_us = TICK_US * (row.tick - last.tick if robot.sat_out(last, row) else 1)
        if not awaited and (row.t_us - last.t_us > step_us + PROMPT_US or all(
                each.source == "stop" for each in (before, last, row))):
            robot.broke("timing: a tick was put off for too long", row, f"{late_us} us")
        if late_us > LONGEST_WAIT_US + PROMPT_US and could_shorten:
            robot.broke(WAITED, row, f"{late_us} us")
        if last.source == "plan" and (last.boot, last.tick + 1) == (row.boot, row.tick) and (
                not robot.limits.keeper):  # That brakes by itself at the expiry.
            age = row.t_us - robot.records.captures.get((last.boot, last.frame), row.t_us)
            if age > robot.limits.expire_us + PROMPT_US and last not in robot.renewed:
                robot.broke("timing: a tick was put off past the expiry", row, f"{age} us")
        # A tick that is put off must not act on what it knew when its period began.
        known = row.sent_us - PROMPT_US
        stopped = any(span.start < known and row.run_us < span.end for span in robot.faults.during(
            robot.name, ("local_stop",), known, known))
        if row.source == "plan" and (stopped or abs(row.v) > max(
                robot.faults.speed_limit(robot.name, known, row.run_us),
                abs(last.v) - linear.fall) + ROUNDING):
            robot.broke("timing: a late tick ignored a stop or a limit", row)


def _could_shorten(robot: Robot) -> Iterator[bool]:
    """For each row after the first."""
    spare, zero_by = 0, math.inf
    for last, row in pairwise(robot.motors):
        axes = list(zip((last.v, last.w), (row.v, row.w), robot.limits.axes))
        if last.source != "brake":
            ramp_us = max(time_needed_us(speed, 0, axis, 0) for speed, _, axis in axes)
            spare_us = min(TICK_US, STOP_US - robot.limits.timeout_us - ramp_us - 1)
            eases = row.source == "brake" and robot.limits.stop_within_m > 0 and not (
                quarters_short(robot, last, row)) and any(
                abs(speed) > abs(braked(before, TICK_US, axis)) + ROUNDING
                for before, speed, axis in axes)
            if eases and robot.limits.timeout_us == robot.limits.lag_us:  # It spares half a tick.
                spare_us = min(spare_us, TICK_US / 2)
            zero_by = last.tick + eased_ticks(robot) if eases else math.inf
            spare = int(spare_us * QUARTERS / TICK_US)
        quarters = quarters_short(robot, last, row)
        spare -= quarters
        if robot.sat_out(last, row) and lost_command(robot, last, row) is not last:
            spare -= QUARTERS  # The stop may count from before that command's tick.
        left = max(abs(speed) / axis.fall for _, speed, axis in axes) + 1 / QUARTERS
        yield spare > 0 and quarters < QUARTERS - 1 and row.tick + left < zero_by - 1e-3


def check_envelope(robot: Robot) -> None:
    """P4 in real time. The robot knows when a command left, so no stall excuses the next."""
    for rows in robot.boots.values():
        times_us = [row.t_us for row in rows]
        for speeds, axis in zip(([row.v for row in rows], [row.w for row in rows]),
                                robot.limits.axes):
            for since, at, _ in sudden_pairs(times_us, speeds, axis):
                first, row = rows[since], rows[at]
                robot.broke("P4: too sudden in real time", row,
                            f"{row.t_us - first.t_us} us after {first.v} {first.w}")
