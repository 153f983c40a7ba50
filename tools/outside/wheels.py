"""P1, P3 and P4 at the wheels of a keeper or a stamped base, which its commands do not show."""

from itertools import pairwise

from faults import DEATHS
from motion import ROUNDING, STOP_US, braked, time_needed_us
from robot import PROMPT_US, VALID_US, Robot, on_run_clock
from scenario import LOOK_US, TICK_US, Axis
from tables import NONE, Motor

UNSEEN = "form: no record of the wheels"
TOO_SUDDEN = "P4: the wheels changed too suddenly"
UNBIDDEN = "P5: the wheels left their command"
DROVE_ON = "P1: the wheels drove on past the expiry"
HELD = "P3: the wheels kept to a command for over 40 ms"
SPED_UP = "P3: the wheels sped up with no lease"
NOT_AT_REST = "P3: the wheels were not at rest within 300 ms"
LEFT_TURNING = "P3: the wheels were left turning"
CLOCK_US = 3  # Three clocks are read in whole microseconds.
THAW_US = 200  # A paused process runs again within this long of the pause's end.


def check_wheels(robot: Robot) -> None:
    limits, rows = robot.limits, robot.records.witnessed
    if not (rows and (limits.keeper or limits.lag_us)):
        return
    planned: Motor | None = None  # The last command or renewal of a plan.
    tick_end_us = lease_end_us = 0
    for last, row in pairwise(rows):
        if not (last.wheels and row.wheels):
            return robot.broke(UNSEEN, row)
        _check_change(robot, planned, last, row)
        if last.tick != NONE:
            tick_end_us = robot.tick_start(last) + TICK_US
        if last.source == "plan":
            planned, lease_end_us = last, tick_end_us
            if last.tick == NONE:  # It lasts to the end of the tick that follows it.
                lease_end_us += TICK_US * (2 + (last.t_us - tick_end_us) // TICK_US)
        if planned and last.source == "plan" and row.source == "brake" and (
                robot.expires_us(planned) < lease_end_us + TICK_US):
            lease_end_us = max(lease_end_us, robot.expires_us(planned))
        if planned and any(row.wheels):
            _check_stop(robot, planned, on_run_clock(lease_end_us, planned), last, row)
    # A base that still turns shows a row of its own, within a tick of its command's lapse.
    final = rows[-1]
    if final.run_us < robot.scenario.end_us - STOP_US and (final.v or final.w) and (
            final.source != "brake" or not limits.keeper or _ramp_us(robot, final) > 3 * TICK_US):
        robot.broke(LEFT_TURNING, final)


def _axes(robot: Robot, last: Motor, row: Motor) -> list[tuple[float, float, float, Axis]]:
    """For each axis: the wheels at `last`, its command, the wheels at `row`, and the limits."""
    return list(zip(last.wheels or (), (last.v, last.w), row.wheels or (), robot.limits.axes))


def _ramp_us(robot: Robot, row: Motor) -> float:
    return max(time_needed_us(speed, 0, axis) for speed, _, _, axis in _axes(robot, row, row))


def _check_change(robot: Robot, planned: Motor | None, last: Motor, row: Motor) -> None:
    passed_us = row.run_us - last.run_us + CLOCK_US
    if robot.limits.lag_us:  # A limiter steps at each look, and rises as fast as it brakes.
        looks = (row.came_us - last.came_us) / LOOK_US  # Only its own rows fall between looks.
        passed_us = LOOK_US * (round(looks) + ("watchdog" in (last.source, row.source)))
    lapsed_us = 0 if last.tick == NONE else row.came_us - (
        robot.tick_start(last) + VALID_US + robot.limits.lag_us + PROMPT_US)
    for before, command, speed, axis in _axes(robot, last, row):
        if lapsed_us > 0 and abs(speed) > braked(max(abs(before), abs(command)), lapsed_us, axis):
            robot.broke(HELD, row, f"{row.wheels}, {lapsed_us} us later")
        if robot.ramps and time_needed_us(before, speed, axis, 4 * ROUNDING) > passed_us:
            robot.broke(TOO_SUDDEN, row, f"{last.wheels} to {row.wheels} in {passed_us} us")
    # A run-out is logged as a brake, but has a keeper keep to the plan's command until the expiry.
    told = [last]
    if robot.limits.keeper and planned and last.source == "brake" and (
            row.run_us <= on_run_clock(robot.expires_us(planned), planned)
            <= last.run_us + TICK_US):
        told.append(planned)
    for options in zip(*(_axes(robot, one, row) for one in told)):
        before, _, speed, _ = options[0]
        bounds = [0, before, *(command for _, command, _, _ in options)]
        if not min(bounds) - ROUNDING <= speed <= max(bounds) + ROUNDING:
            robot.broke(UNBIDDEN, row, f"{last.wheels} to {row.wheels}, told {last.v} {last.w}")


def _check_stop(robot: Robot, planned: Motor, lease_end_us: int, last: Motor, row: Motor) -> None:
    limits = robot.limits
    # Wheels that ramp cannot rest sooner than their brake allows. A limiter's last step is whole.
    rest_us = row.run_us + max(0, _ramp_us(robot, row) - limits.lag_us) * robot.ramps
    if rest_us > lease_end_us + STOP_US:
        robot.broke(NOT_AT_REST, row, f"{row.wheels}, so after {rest_us - lease_end_us:.0f} us")
    expiry_us = on_run_clock(robot.expires_us(planned) + limits.lag_us, planned) + PROMPT_US
    if row.run_us <= expiry_us:
        return
    if limits.keeper and last.run_us > expiry_us and any(
            abs(speed) > abs(before) for before, _, speed, _ in _axes(robot, last, row)):
        robot.broke(SPED_UP, row, f"{last.wheels} to {row.wheels}")
    if limits.stop_within_m and last.source != "plan":
        return  # motion.py holds the commands to the ease, and the wheels follow those.
    # A keeper's ramps are gentler by the error of its clock, which may itself be slow.
    braking_us = (row.run_us - expiry_us) * (1 - 3e-6 * robot.group["clock_drift_ppm"])
    if last.source != "plan":
        braking_us -= _held_back_us(robot, planned, row)
    if any(abs(speed) > braked(max(abs(before), abs(command)), braking_us, axis) + 10 * ROUNDING
           for before, command, speed, axis in _axes(robot, planned, row)):
        robot.broke(DROVE_ON, row, f"{row.wheels}, {row.run_us - expiry_us} us after it")


def _thawed_us(robot: Robot, end_us: int) -> int:
    """A command that a pause held back shows when the process ran again."""
    return next((row.sent_us for row in robot.motors
                 if row.tick != NONE and 0 <= row.sent_us - end_us <= THAW_US), end_us)


def _held_back_us(robot: Robot, planned: Motor, row: Motor) -> int:
    """A stall delays a step of the brake, and the steps after it may be short by a tick in all."""
    start = planned.sent_us - STOP_US
    stalled_us = robot.faults.delayed_us(start, row.run_us) + sum(
        _thawed_us(robot, span.end) - span.start
        for span in robot.faults.during(robot.name, ("pause",), start, row.run_us))
    # A board that dies in mid-stop leaves a stamped base its last step for a tick more.
    died = robot.limits.lag_us and robot.faults.during(robot.name, DEATHS, start, row.run_us)
    return min(stalled_us + TICK_US * bool(died), VALID_US)
