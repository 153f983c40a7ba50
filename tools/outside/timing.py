"""When ticks ran. One may wait for a sync or follow the camera, within stated bounds."""

from motion import PUT_OFF_US, ROUNDING, SLACK_US, sudden_pairs, toward
from robot import PROMPT_US, Robot, on_run_clock
from scenario import TICK_US
from tables import NONE


def check_timing(robot: Robot) -> None:
    """For simulated runs. A real host's own delays cannot be told from the robot's."""
    eased = False
    for before, last, row in zip(robot.motors[:1] + robot.motors, robot.motors, robot.motors[1:]):
        eased = last.source == "brake" and (
            eased or abs(last.v - toward(before.v, 0, robot.limits.axes[0])) > ROUNDING)
        if row.tick == NONE:
            continue
        start = on_run_clock(robot.tick_start(row), row)
        late_us = row.run_us - start
        if late_us <= PROMPT_US or robot.faults.during(robot.name, ("pause",), start, row.run_us):
            continue
        if late_us > PUT_OFF_US + PROMPT_US:
            robot.broke("timing: a tick was put off for too long", row, f"{late_us} us")
        if eased and last.v and row.t_us - last.t_us > TICK_US + PROMPT_US:
            robot.broke("timing: a command of an eased stop was kept for over a period", last,
                        f"{row.t_us - last.t_us} us")
        if last.source == "plan" and last.boot == row.boot and last.tick + 1 == row.tick:
            age = row.t_us - robot.records.captures.get((last.boot, last.frame), row.t_us)
            if age > robot.limits.expire_us + PROMPT_US:
                robot.broke("timing: a tick was put off past the expiry", row, f"{age} us")
        # A tick that is put off must not act on what it knew when its period began.
        known = row.run_us - PROMPT_US
        stopped = any(span.start < known and row.run_us < span.end for span in robot.faults.during(
            robot.name, ("local_stop",), known, known))
        if row.source == "plan" and (stopped or abs(row.v) > max(
                robot.faults.speed_limit(robot.name, known, row.run_us),
                abs(last.v) - robot.limits.axes[0].fall) + ROUNDING):
            robot.broke("timing: a late tick ignored a stop or a limit", row)


def check_envelope(robot: Robot) -> None:
    """P4 in real time. A host that delays one command brings all later ones that much nearer."""
    for rows in robot.boots.values():
        times_us, excused = [row.t_us for row in rows], set()
        for speeds, axis in zip(([row.v for row in rows], [row.w for row in rows]),
                                robot.limits.axes):
            for since, at, over_us in sudden_pairs(times_us, speeds, axis):
                first, row = rows[since], rows[at]
                start = on_run_clock(robot.tick_start(first), first)
                if robot.faults.during(robot.name, ("pause",), start, first.run_us) or (
                        over_us <= SLACK_US + robot.faults.delayed_us(start, first.run_us)):
                    excused.add(since)
                else:
                    robot.broke("P4: too sudden in real time", row,
                                f"{row.t_us - first.t_us} us after {first.v} {first.w}")
        robot.sudden_excused += len(excused)
