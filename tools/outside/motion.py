"""P1 to P4, apart from the beat: what reached the motors, against the cameras and the limits."""

import math
from collections.abc import Iterator, Sequence
from itertools import pairwise

from beat import excused
from robot import AT_REST, NOTICE_US, PROMPT_US, VALID_US, Robot, on_run_clock
from scenario import TICK_US, Axis
from tables import NONE, Motor

ROUNDING = 2e-6  # Two cells of six decimals.
STOP_US = 300_000
SLACK_US = 1000  # What P4 gives or takes between two commands.
EASED_TICKS = 14
QUARTERS = 4
PLAN_US = 2_000_000  # The fake model's steps.
LONGEST_WAIT_US = 7700
STAMP_SPARE_US = 3000  # What a lease loses on a base that reads stamps, besides the lag.


def check_fresh(robot: Robot) -> None:
    limits = robot.limits
    for lease in robot.leases:
        first, last = lease.rows[0], lease.rows[-1]
        if lease.capture_us is None:
            robot.broke("P1: no such frame", first)
            continue
        age = first.came_us - lease.capture_us
        if not 0 < age <= limits.accept_us:
            robot.broke("P1: too old at the start", first, f"{age} us")
        age = max(robot.tick_start(last) + TICK_US - PROMPT_US, last.t_us) - lease.capture_us
        if age > limits.expire_us or (  # A base that only knows a timeout keeps it that long.
                robot.tick_start(last) + TICK_US - PROMPT_US + limits.timeout_us
                > lease.capture_us + limits.expire_us):
            robot.broke("P1: a tick ends after the expiry", last, f"{age} us")
        # The base's first row of its own comes a tick after it began to brake.
        for row in robot.motors[lease.first + len(lease.rows):][:1]:
            age = row.t_us - TICK_US - lease.capture_us
            if (row.source == "watchdog" and age > limits.expire_us + PROMPT_US
                    and last not in robot.renewed):
                robot.broke("P1: the base kept a command past the expiry", row, f"{age} us")


def check_order(robot: Robot) -> None:
    for earlier, later in pairwise(lease.rows[0] for lease in robot.leases):
        if earlier.boot == later.boot and later.frame <= earlier.frame:
            robot.broke("P2: frame not newer", later, f"{later.frame} after {earlier.frame}")
    seen = {row.boot for row in robot.motors[:1]}
    for earlier, later in pairwise(robot.motors):
        if later.run_us < earlier.run_us or (
                later.boot == earlier.boot and later.came_us < earlier.came_us):
            robot.broke("form: rows out of order", later)
        if later.boot != earlier.boot:
            if later.boot in seen or later.source == "watchdog":
                robot.broke("P2: an old boot came back", later)
            seen.add(later.boot)
    for (earlier_key, earlier_us), (key, capture_us) in pairwise(
            sorted(robot.records.captures.items())):
        if earlier_key[0] == key[0] and capture_us <= earlier_us:
            robot.findings.add("P2: frame numbers are not in order of capture",
                               f"{robot.name} {key}")


def check_stops_and_bounds(robot: Robot) -> None:
    linear, angular = robot.limits.axes
    before = last = AT_REST
    planned: Motor | None = None
    rolled_m, eased, left_out, lease_end_us, cut = 0.0, False, 0, 0, False
    for row, replaced_us in zip(robot.motors, robot.replaced_us):
        if last in robot.renewed and (row.boot, row.tick) != (last.boot, last.tick + 1):
            lease_end_us = robot.holds_us(last)
        if (last.v or last.w) and robot.rested_between(last, row):
            if planned and not row.wheels and (
                    robot.rests_at(last) > on_run_clock(lease_end_us + STOP_US, planned)):
                robot.broke("P3: not at rest within 300 ms", last)
            last = last._replace(v=0.0, w=0.0)
        moved = bool(last.v or last.w)
        if row.source == "stop" and (row.v or row.w):
            robot.broke("P3: a stop that moves", row)
        if not (moved or row.v or row.w or row.source == "plan"):
            before, last = last, row
            continue
        if abs(row.v) > linear.top + ROUNDING or abs(row.w) > angular.top + ROUNDING:
            robot.broke("P4: too fast", row)
        if sat_out := robot.sat_out(last, row):  # timing.py holds the step to the time that passed.
            cut = True
            if last.source == "plan":
                lease_end_us = max(lease_end_us, min(robot.tick_start(row), robot.expires_us(last)))
            # The robot must brake as if a lost command had come, which may only undo a rise.
            lost = lost_command(robot, last, row)
            planned = lost if lost.source == "plan" else planned
            if row.source == "plan" or not all(
                    _slows(held, speed) or (held == speed and _slows(unsent, speed))
                    for held, unsent, speed in ((last.v, lost.v, row.v), (last.w, lost.w, row.w))):
                robot.broke("P3: not braking after a freeze", row, f"after {last.v} {last.w}")
        elif not (_reachable(last.v, row.v, linear) and _reachable(last.w, row.w, angular)):
            robot.broke("P4: too sudden", row, f"after {last.v} {last.w}")
        if moved and not sat_out:
            _check_hand_over(robot, last, row)
        limit = math.inf if row.source == "watchdog" else _speed_limit(robot, row)
        fully_v, fully_w = toward(last.v, 0, linear), toward(last.w, 0, angular)
        quarters = quarters_short(robot, last, row)
        left_out = left_out + quarters if row.source == "brake" else 0
        if sat_out or (quarters and left_out <= QUARTERS):
            fully_v, fully_w = row.v, row.w
        if abs(row.v) < limit and (blend_us := _blend_us(robot, last, row)):
            fully_v, fully_w, left_out = row.v, row.w, 0
            lease_end_us += blend_us
        if limit and abs(row.v) <= limit and runs_out(robot, last, row):
            fully_v, fully_w = row.v, row.w
        # The run-out stated the speeds at its tick's start, so this row has those at its end.
        if abs(row.v) < limit and runs_out(robot, before, last) and (blend_us := _blend_us(
                robot, before, row._replace(tick=row.tick - 1))):
            fully_v, fully_w, left_out = row.v, row.w, 0
            lease_end_us += blend_us
        if abs(row.v) > max(limit, abs(fully_v)) + ROUNDING:
            robot.broke("P4: over the speed limit", row, f"of {limit}, after {last.v}")
        if limit == 0 and (row.source == "plan" or abs(row.w - fully_w) > ROUNDING):
            robot.broke("P3: not held by a local stop or a limit of zero", row)
        if row.source == "plan":
            planned, rolled_m, eased, cut = row, 0.0, False, False
            lease_end_us = robot.tick_start(row) + TICK_US
        else:
            if (planned and robot.limits.stop_within_m and row.source != "watchdog" and not cut
                    and limit == math.inf and not _called_off(robot, planned, row, replaced_us)):
                rolled_m += abs(row.v) * TICK_US / 1e6
                eased = eased or abs(row.v - fully_v) > ROUNDING
                _check_easing(robot, planned, last, row, rolled_m if eased else 0, left_out)
            elif abs(row.v - fully_v) > ROUNDING or abs(row.w - fully_w) > ROUNDING:
                robot.broke("P3: not braking at the full rate", row, f"after {last.v} {last.w}")
            if planned is None or planned.boot != row.boot:
                robot.broke("P3: moving before any plan", row)
            elif _moved_until_us(robot, last, row) > lease_end_us + STOP_US:
                robot.broke("P3: not at rest within 300 ms", row)
            elif row.source == "brake" and row.frame != planned.frame:
                robot.broke("P5: a brake names another plan", row)
        before, last = last, row
    if (last.v or last.w) and not last.wheels and (
            last.run_us < robot.scenario.end_us - VALID_US - TICK_US):
        robot.broke("P3: left moving", last)


def lost_command(robot: Robot, last: Motor, row: Motor) -> Motor:
    """What the row's plan may have sent on the tick after `last`. If nothing, `last` itself."""
    return next((last._replace(v=entry.v, w=entry.w, source="plan", frame=entry.credit.frame)
                 for entry in robot.records.log.get((last.boot, last.tick + 1), ())
                 if entry.source == "plan" and entry.credit and not entry.confirmed
                 and row.frame in (entry.credit.frame, NONE)), last)


def runs_out(robot: Robot, last: Motor, row: Motor) -> bool:
    """Whether the row tells a keeper to hold its speeds, in the tick in which a lease expires."""
    return (robot.limits.keeper and (last.v, last.w) == (row.v, row.w)
            and 0 < _lease_left_us(robot, last, row) < TICK_US + PROMPT_US)


def _lease_left_us(robot: Robot, last: Motor, row: Motor) -> int:
    """How far into the tick of a stop's first row its lease reaches."""
    if ((last.source, row.source, last.tick + 1) != ("plan", "brake", row.tick)
            or robot.limits.stop_within_m):
        return 0
    start_us = robot.tick_start(row) - PROMPT_US
    ends_us = robot.expires_us(last)
    steps_end_us = robot.records.captures.get((last.boot, last.frame), 0) + PLAN_US
    if steps_end_us < ends_us:  # A plan that has outlasted its steps was slowed.
        ends_us = min(ends_us, steps_end_us if steps_end_us > start_us else start_us + TICK_US)
    return ends_us - start_us


def _blend_us(robot: Robot, last: Motor, row: Motor) -> int:
    """How far into its tick the lease reaches, if the row is no faster than a brake from then."""
    left_us = _lease_left_us(robot, last, row)
    axes = list(zip((last.v, last.w), (row.v, row.w), robot.limits.axes))

    def within(us: int) -> bool:
        return all(speed * before >= 0 and abs(speed) <= abs(braked(before, us, axis)) + ROUNDING
                   for before, speed, axis in axes)

    most_us = TICK_US + PROMPT_US + STAMP_SPARE_US * bool(robot.limits.lag_us)
    fits = 0 < left_us < most_us and within(TICK_US - left_us) and not within(TICK_US)
    return left_us if fits else 0


def check_renewals(robot: Robot) -> None:
    """A command between ticks changes no speed, and holds it only for a fresh and newer plan."""
    limits = robot.limits
    for last, row in robot.renewals:
        capture_us = robot.records.captures.get((row.boot, row.frame), row.t_us)
        if last.tick == NONE or (last.boot, last.v, last.w) != (row.boot, row.v, row.w):
            robot.broke("P4: a renewal changed the speed", row)
        elif not limits.keeper and (last.source != "plan" or (
                row.came_us > robot.expires_us(last) + limits.lag_us and not robot.ramps)):
            robot.broke("P4: a renewal reached a base that was braking", row)
        elif row.frame <= last.frame:
            robot.broke("P2: a renewal for no newer frame", row)
        elif not 0 < row.came_us - capture_us <= limits.accept_us or (
                robot.holds_us(last) - PROMPT_US > robot.expires_us(row)):
            robot.broke("P1: no fresh plan covers a renewal", row)
        elif (row.boot, row.frame) not in robot.planned_frames:
            robot.broke("P5: a renewal for no plan", row)


def _slows(speed: float, following: float) -> bool:
    return not following or 0 < following / (speed or -following) < 1


def _moved_until_us(robot: Robot, last: Motor, row: Motor) -> float:
    """A base's own rows come every 20 ms, and a stop may have less than that to spare."""
    if row.source == "watchdog":
        return row.t_us - max(0, row.run_us - robot.rests_at(last))
    return row.t_us


def quarters_short(robot: Robot, last: Motor, row: Motor) -> int:
    """A step of the brake may leave out the quarters that it had no time for."""
    if row.source != "brake" or last.tick + 1 != row.tick:
        return 0
    axes = list(zip((last.v, last.w), (row.v, row.w), robot.limits.axes))
    needed_us = 0.0  # By the step that is a quarter longer.
    for quarters in range(QUARTERS):
        us = TICK_US * (1 - quarters / QUARTERS)
        if all(abs(braked(before, us, axis) - speed) <= 3 * ROUNDING
               for before, speed, axis in axes):
            return quarters if quarters and _time_for_step_us(robot, last, row) < needed_us else 0
        needed_us = max(time_needed_us(before, braked(before, us, axis), axis, 0)
                        for before, _, axis in axes)
    return 0


def _time_for_step_us(robot: Robot, last: Motor, row: Motor) -> int:
    """Until the tick had to go, or went. A stall may have come after it chose its step."""
    due_us = robot.tick_start(row) + LONGEST_WAIT_US
    if last.source == "plan" and not robot.limits.only_times_out:
        due_us = min(due_us, robot.expires_us(last))
    start = on_run_clock(robot.tick_start(row), row)
    if not (robot.faults.stalled_us(start, row.run_us)
            or robot.faults.during(robot.name, ("pause",), start, row.run_us)):
        due_us = max(due_us, row.t_us - SLACK_US)
    return due_us - PROMPT_US - last.t_us


def _speed_limit(robot: Robot, row: Motor) -> float:
    """What was in force from the tick's start until its command came. A local stop counts as 0."""
    start = on_run_clock(robot.tick_start(row), row) - PROMPT_US
    if any(span.start < start and row.run_us < span.end
           for span in robot.faults.during(robot.name, ("local_stop",), start, row.run_us)):
        return 0
    return robot.faults.speed_limit(robot.name, start, row.run_us)


def _called_off(robot: Robot, planned: Motor, row: Motor, replaced_us: int) -> bool:
    """Whether the robot has had time to learn of a new instruction or a shutdown since the plan."""
    drains = robot.faults.during(robot.name, ("drain",), planned.run_us - NOTICE_US, row.run_us)
    return any(
        planned.run_us - NOTICE_US <= at < row.run_us - NOTICE_US and not excused(
            robot, at, row.run_us) for at in (replaced_us, *(span.start for span in drains)))


def eased_ticks(robot: Robot) -> int:
    """The command of an eased stop that is zero at the latest."""
    timeout_us = robot.limits.timeout_us
    return EASED_TICKS - bool(timeout_us) - math.ceil(max(0, timeout_us - VALID_US) / TICK_US)


def _check_easing(robot: Robot, planned: Motor, last: Motor, row: Motor, rolled_m: float,
                  left_out: int) -> None:
    ticks = min(row.tick - planned.tick, EASED_TICKS)
    left = 1 - ticks * (ticks + 1) / (EASED_TICKS * (EASED_TICKS + 1))
    for start, before, speed in ((planned.v, last.v, row.v), (planned.w, last.w, row.w)):
        if not _slows(before, speed) or abs(speed) > abs(start) * left + ROUNDING:
            robot.broke("P3: an eased stop slows too little", row, f"after {last.v} {last.w}")
    if robot.limits.timeout_us:
        linear, angular = robot.limits.axes
        full_brake = max(abs(planned.v) / linear.fall, abs(planned.w) / angular.fall)
        full_brake += min(1, left_out / QUARTERS)
        if (row.v or row.w) and row.tick - planned.tick >= max(eased_ticks(robot), full_brake):
            robot.broke("P3: an eased stop is too long for the base's timeout", row)
    if rolled_m > robot.limits.stop_within_m + ROUNDING:
        robot.broke("P3: an eased stop rolls too far", row, f"{rolled_m} m")


def _check_hand_over(robot: Robot, last: Motor, row: Motor) -> None:
    """While the robot moves, the next tick's command follows, or else the base brakes in time."""
    if row.source != "watchdog":
        if last.source == "watchdog" or (row.boot, row.tick) != (last.boot, last.tick + 1):
            robot.broke("P4: commanded before the base was at rest", row)
        elif row.t_us - robot.tick_start(last) > VALID_US and not robot.ramps:
            robot.broke("P3: a command held for over 40 ms", last)
        return
    lapse = last.t_us if last.source == "watchdog" else (
        robot.tick_start(last) + VALID_US + robot.limits.lag_us)
    if robot.limits.only_times_out and last.source != "watchdog":
        lapse = last.t_us + robot.limits.timeout_us
    if row.t_us > lapse + TICK_US + PROMPT_US:
        robot.broke("P3: the base braked late", row)


def check_instructions(robot: Robot) -> None:
    """Unless it is chained, a new instruction ends the lease, and older frames start none."""
    for row, changed_us in zip(robot.motors, robot.replaced_us):
        if row.source != "plan" or row.run_us - changed_us <= NOTICE_US:
            continue
        capture = robot.records.captures.get((row.boot, row.frame), row.t_us)
        # The robot may label a frame when the camera hands it over, and learns of a trip's end
        # between two rows.
        had_us = on_run_clock(capture, row) + 1000 * (
            robot.group["camera_ms"] + robot.group["views_lead_ms"])
        parked = row.trip == NONE and not robot.group["until_done"]
        if (parked or had_us < changed_us - 2 * TICK_US) and not (
                robot.faults.held_up(changed_us - TICK_US, row.run_us)
                or robot.faults.during(robot.name, ("pause", "camera_stall"), had_us, row.run_us)):
            robot.broke("instruction: an ended trip's plan drove", row,
                        f"{row.run_us - changed_us} us after its end")


def toward(speed: float, target: float, axis: Axis) -> float:
    """The speed after one tick of heading for the target as fast as the limits allow."""
    if speed < 0 or (speed == 0 and target < 0):
        return -toward(-speed, -target, axis)
    if target >= speed:
        return min(target, speed + axis.rise)
    if target >= 0 or speed >= axis.fall:
        return max(target, speed - axis.fall)
    return max(target, -axis.rise * (1 - speed / axis.fall))


def braked(speed: float, us: float, axis: Axis) -> float:
    """What is left of a speed when the base has braked by itself for that long."""
    return math.copysign(max(0, abs(speed) - axis.fall * max(0, us) / TICK_US), speed)


def time_needed_us(speed: float, following: float, axis: Axis, rounding: float = ROUNDING) -> float:
    """The least that the limits allow: to brake to what is kept of the speed, and rise from it."""
    kept = min(abs(speed), abs(following)) if speed * following > 0 else 0
    return TICK_US * (max(0, abs(speed) - kept - rounding) / axis.fall
                      + max(0, abs(following) - kept - rounding) / axis.rise)


def sudden_pairs(times_us: Sequence[int], speeds: Sequence[float],
                 axis: Axis) -> Iterator[tuple[int, int, float]]:
    """The places of two commands that are too close for their speeds, and by how much.

    A pair is never more sudden than the steps between add up to, so few need to be looked at.
    """
    first, owed_us = 0, 0.0
    for at in range(1, len(speeds)):
        if speeds[at] != speeds[at - 1]:
            owed_us += time_needed_us(speeds[at - 1], speeds[at], axis, 0)
        owed_us -= times_us[at] - times_us[at - 1]
        if owed_us <= 0:
            first, owed_us = at, 0
        for since in range(first, at) if owed_us > SLACK_US else ():
            over_us = time_needed_us(speeds[since], speeds[at], axis) - (
                times_us[at] - times_us[since])
            if over_us > SLACK_US:
                yield since, at, over_us


def _reachable(speed: float, following: float, axis: Axis) -> bool:
    return speed == following or abs(toward(speed, following, axis) - following) <= ROUNDING
