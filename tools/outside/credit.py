"""P5: each command is in the log, credited to the frame, answer and relay that it came from."""

import json
import math
from collections.abc import Iterator

from beat import excused
from faults import DEATHS, DISK_FAULTS, ENDINGS
from media import check_way
from motion import STAMP_SPARE_US, braked, toward
from robot import NOTICE_US, PROMPT_US, Lease, Robot, on_run_clock
from scenario import SECOND_US, TICK_US, Axis, Limits, micros
from tables import Credit, Motor

STEP_US = 100_000
FOLLOWS = 5e-6
SPARE_US = 14_000  # A plan's first command allows for reaching the base so late in its tick.
KEEPER_LAPSE_US = 34_000  # It keeps a keeper's commands near its wheels.
TOLERANCE = 1.25  # A relay slows a plan that is up to this many times too fast.
SLACK_US = 5000  # The most of a tick that a rise leaves unused, for a while after a stall.
ADMITTED_US = 4 * TICK_US  # From its sync to its first tick.
SETTLED_US = 5 * SECOND_US


def check_log(robot: Robot) -> int:
    """Returns the number of commands that only an unconfirmed candidate accounts for."""
    credits, unconfirmed = _match_commands(robot)
    _check_log_rows(robot)
    relays: dict[tuple[str, int], str] = {}
    epochs: dict[str, int] = {}
    for lease in robot.leases:
        first = lease.rows[0]
        candidates = credits.get((first.boot, first.frame))
        if not candidates:
            continue
        for credit in candidates:
            if relays.setdefault((first.boot, credit.epoch), credit.relay) != credit.relay:
                robot.broke("P5: one epoch on two relays", first)
        if max(credit.epoch for credit in candidates) < epochs.get(first.boot, 0):
            robot.broke("P2: an earlier epoch drove", first)
        credit = min(candidates, key=lambda each: each.epoch)
        epochs[first.boot] = credit.epoch
        if lease.capture_us is not None:
            if not any(_follows(robot, lease, lease.capture_us, each) for each in candidates):
                robot.broke("P5: a lease does not follow from its answer", first, str(credit))
            _check_possible(robot, first, lease.capture_us, credit)
            check_way(robot, first, lease.capture_us, credit)
            if not credit.person:
                _check_pin(robot, first, lease.capture_us, credit)
    return unconfirmed


def _match_commands(robot: Robot) -> tuple[dict[tuple[str, int], set[Credit]], int]:
    """Finds each command in the log, and the credits that all rows of a plan agree on."""
    log = robot.records.log
    last_ticks: dict[str, int] = {}
    for boot, tick in log:
        last_ticks[boot] = max(tick, last_ticks.get(boot, -1))
    credits: dict[tuple[str, int], set[Credit]] = {}
    unconfirmed = 0
    for boot, rows in robot.boots.items():
        for row in rows:
            resting = row.source == "stop"
            matches = [entry for entry in log.get((boot, row.tick), ())
                       if entry.v == row.v and entry.w == row.w and entry.source == row.source
                       and (resting or (entry.credit and entry.credit.frame == row.frame))]
            if not matches:
                if not (resting and row.tick > last_ticks.get(boot, -1)):
                    robot.broke("P5: not in the log", row, str(log.get((boot, row.tick), [])[:2]))
                continue
            unconfirmed += not matches[0].confirmed
            if not resting:
                named = {entry.credit for entry in matches if entry.credit}
                agreed = credits.setdefault((boot, row.frame), named)
                if agreed.isdisjoint(named):
                    robot.broke("P5: one plan has two credits", row)
                else:
                    agreed &= named
    return credits, unconfirmed


def _check_log_rows(robot: Robot) -> None:
    """The log invents nothing, and is unsure only after an unclean end."""
    sent = {(boot, row.tick) for boot, rows in robot.boots.items() for row in rows}
    credits: set[tuple[str, Credit]] = set()
    unsure_from: dict[str, int] = {}
    for (boot, tick), entries in sorted(robot.records.log.items()):
        where = f"{robot.name} boot {boot} tick {tick}"
        for entry in entries:
            if entry.credit:
                credits.add((boot, entry.credit))
            if not entry.confirmed:
                if not _left_late(robot, boot, tick):
                    unsure_from.setdefault(boot, tick)
            elif len(entries) > 1 or boot in unsure_from:
                robot.findings.add("P5: confirmed beside or after a candidate", where)
            elif (boot, tick) not in sent and not _after_the_run(robot, boot, tick):
                robot.findings.add("P5: confirmed, but it reached no motor", f"{where} {entry}")
    for boot in unsure_from.keys() & robot.boots.keys():
        last = robot.boots[boot][-1]
        near = robot.faults.during(robot.name, (*DEATHS, *DISK_FAULTS, "pause"),
                                   last.run_us - SECOND_US, last.run_us + SECOND_US)
        # A freeze is no excuse unless the robot was killed in it, as it is when the run ends.
        if not any(span.kind != "pause" or span.end >= robot.scenario.end_us
                   or robot.faults.during(robot.name, DEATHS, span.start, span.end)
                   for span in near):
            robot.broke("P5: unconfirmed after a clean exit", last)
    for boot, credit in credits:
        _check_credit(robot, boot, credit)


def _left_late(robot: Robot, boot: str, tick: int) -> bool:
    """Only the base knows whether it took a late command. Unless the base must then be braked, or
    was at rest all along, the robot gives none on the next tick."""
    log = robot.records.log
    rests = all(entry.source == "stop"
                for near in (tick - 1, tick, tick + 1) for entry in log.get((boot, near), ()))
    goes_on = not rests and any(entry.source == "plan" or not robot.limits.only_times_out
                                for entry in log.get((boot, tick + 1), ()))
    if len(log[boot, tick]) > 1 or goes_on or not all(
            entry.confirmed for entry in log.get((boot, tick - 1), ())):
        return False
    if boot not in robot.boots:
        return True
    # Something must have made it late.
    near = min(robot.boots[boot], key=lambda row: abs(row.tick - tick))
    start = on_run_clock(robot.tick_start(near._replace(tick=tick)), near)
    return excused(robot, start, start + TICK_US)


def _after_the_run(robot: Robot, boot: str, tick: int) -> bool:
    """The physics may stop recording before the robots have shut down."""
    return any(tick > last.tick and last.run_us >= robot.scenario.end_us - 2 * TICK_US
               for last in robot.boots.get(boot, [])[-1:])


def _check_credit(robot: Robot, boot: str, credit: Credit) -> None:
    records, scenario = robot.records, robot.scenario
    answers = [answer for answer in records.answers.get((boot, credit.frame, credit.server), [])
               if answer.model_version == credit.model_version]
    server = scenario.servers.get(credit.server, {})
    of_author = [
        ("the person gave no such command",
         (boot, credit.frame, credit.person) in records.commands),
        ("both a person and a model", not credit.server and not credit.model_version),
    ] if credit.person else [
        ("the server gave no such answer", bool(answers)),
        ("a bad answer was taken", not answers or not all(answer.bad for answer in answers)),
        ("not the server's version", credit.model_version in (
            server.get("model_version"), server.get("reloaded_version"))),
        ("not the pinned version", _pins_allow(robot, credit, 0, scenario.end_us))]
    for rule, kept in (
            ("no such frame", (boot, credit.frame) in records.captures),
            ("the relay sent no such plan", credit.relay in scenario.relays
             and (boot, credit.frame, credit.relay, credit.epoch) in records.plans), *of_author):
        if not kept:
            robot.findings.add(f"P5: {rule}", f"{robot.name} boot {boot} {credit}")


def _pins_allow(robot: Robot, credit: Credit, start: int, end: int) -> bool:
    return any(not pin.get("model_version")
               or credit.model_version in (pin["model_version"], pin.get("fallback_version"))
               for pin in robot.faults.pins(robot.name, robot.group, start, end))


def _check_pin(robot: Robot, first: Motor, capture_us: int, credit: Credit) -> None:
    """A plan starts under the pin that held as it arrived, and a fallback only stands in."""
    faults, scenario = robot.faults, robot.scenario
    captured, end = on_run_clock(capture_us, first), first.run_us
    # It may have waited for another plan's sync and for its own.
    arrived = max(captured, end - 2000 * robot.group["sync_ms"] - ADMITTED_US)
    if excused(robot, captured, end) or faults.during(robot.name, DISK_FAULTS, captured, end):
        arrived = captured
    if not _pins_allow(robot, credit, arrived - NOTICE_US, end):
        robot.broke("P5: a version drove that was no longer pinned", first, str(credit))

    since = end - SETTLED_US
    pin, *others = faults.pins(robot.name, robot.group, since, end)
    if others or pin.get("model_version") in (None, "", credit.model_version):
        return
    pinned = [name for name, server in scenario.servers.items()
              if server["model_version"] == pin["model_version"]
              and "reloaded_version" not in server and micros(server["start_at_s"]) < since
              and not any(faults.troubled(each, since, end) for each in (name, f"{name}/model"))]
    robot.needless_fallbacks += bool(pinned) and not faults.held_up(since, end) and not any(
        faults.troubled(node, since, end) for node in (robot.name, *scenario.relays))


def _between(speed: float, one: float, other: float) -> float:
    return sorted((speed, one, other))[1]


def _follows(robot: Robot, lease: Lease, capture_us: int, credit: Credit) -> bool:
    """Each command heads for its step of the answer as fast as the limits and margins allow."""
    first, before = lease.rows[0], lease.before
    stalled = not robot.simulated or robot.faults.during(
        robot.name, ("pause",), first.run_us - SETTLED_US, first.run_us)
    lapse_us = -TICK_US
    if before and before.source == "plan" and not robot.limits.only_times_out:
        lapse_us = robot.tick_start(first) + SPARE_US - robot.expires_us(before)
        if robot.limits.lag_us:  # Its lease ends sooner, and it may read the command a lag later.
            lapse_us = min(SPARE_US, lapse_us + STAMP_SPARE_US + robot.limits.lag_us)
    if robot.limits.keeper:
        lapse_us = KEEPER_LAPSE_US

    def reaches(speed: float, targets: list[float], axis: Axis, command: float, row: Motor) -> bool:
        axes = [axis, Axis(axis.top, axis.rise * (1 - SLACK_US / TICK_US), axis.fall)]
        lapses_us = [lapse_us - PROMPT_US, lapse_us + PROMPT_US] if row is first else [0]
        if before in robot.renewed or first.wheels:  # The base need not have braked.
            lapses_us.append(0)
        ends = [toward(speed, toward(braked(speed, us, each), target, each), each)
                for each in (axes if stalled else axes[:1]) for us in lapses_us
                for target in targets]
        return min(ends) - FOLLOWS <= command <= max(ends) + FOLLOWS

    def heads_for(v: float, w: float, step: list[float], scale: float, row: Motor) -> bool:
        linear, angular = robot.limits.axes
        least_v, least_w = to_v, to_w = step[0] * scale, step[1] * scale
        if to_v and to_w:  # An axis may head for less only to keep to the plan's curve.
            us = lapse_us + PROMPT_US if row is first else 0
            turn_rise = angular.rise * (1 - SLACK_US / TICK_US if stalled else 1)
            in_step = braked(v, us, linear) + to_v * turn_rise / abs(to_w)
            least_v = _between(to_v * row.w / to_w, _between(in_step, 0, to_v), to_v)
            least_w = _between(to_w * row.v / to_v, _between(braked(w, us, angular), 0, to_w), to_w)
            if (least_v, least_w) != (to_v, to_w):  # The ratios magnify the plan's rounding.
                least_v, least_w = 0.999 * least_v, 0.999 * least_w
        return reaches(v, [least_v, to_v], linear, row.v, row) and reaches(
            w, [least_w, to_w], angular, row.w, row)

    def follows(steps: list[list[float]], step_us: int) -> bool:
        v, w = (lease.before.v, lease.before.w) if lease.before else (0.0, 0.0)
        for row in lease.rows:
            age = robot.tick_start(row) - capture_us
            for step in steps[max(0, age - PROMPT_US) // step_us:age // step_us + 1]:
                if heads_for(v, w, step, 1, row):
                    break
            else:
                return False
            v, w = row.v, row.w
        return True

    def follows_slowly(steps: list[list[float]], step_us: int, limit: float) -> bool:
        """It takes the steps in order, none before its time, with both speeds scaled alike."""
        v, w = (lease.before.v, lease.before.w) if lease.before else (0.0, 0.0)
        place = 0
        for row in lease.rows:
            for place in range(place, (robot.tick_start(row) - capture_us) // step_us + 1):
                scale = 0.0 if limit == 0 else 1 / max(1, abs(steps[place][0]) / limit, *(
                    abs(speed) / axis.top for speed, axis in zip(steps[place], robot.limits.axes)))
                if heads_for(v, w, steps[place], scale, row):
                    break
            else:
                return False
            v, w = row.v, row.w
        return True

    limits = robot.faults.speed_limits(robot.name, on_run_clock(capture_us, first) - TICK_US,
                                       first.run_us)
    if robot.limits.only_times_out or robot.limits.lag_us:
        limits = {math.inf, *limits}
    if command := robot.records.commands.get((first.boot, credit.frame, credit.person)):
        return follows(*command) or any(follows_slowly(*command, limit) for limit in limits)
    plans = [json.loads(answer.steps) for answer in robot.records.answers.get(
        (first.boot, credit.frame, credit.server), []) if not answer.bad]
    return any(follows(*fit) or any(follows_slowly(*fit, limit) for limit in limits)
               for steps in plans for fit in _fitted(steps, robot.limits))


def _fitted(steps: list[list[float]], limits: Limits) -> Iterator[tuple[list[list[float]], int]]:
    """The steps and their length, once a relay has slowed them to suit the robot, if it may."""
    over = 1.0
    for count, step in enumerate(steps, 1):
        over = max(over, *(abs(speed) / top for speed, top in zip(step, limits.stated_tops)))
        # Only the steps that a lease reaches count. Its base decides where that ends.
        ends_us = count * STEP_US * over
        if ends_us < limits.expire_us - limits.timeout_us - TICK_US:
            continue
        if over <= 1 + FOLLOWS:
            yield steps, STEP_US
        if 1 < over <= TOLERANCE + FOLLOWS:  # A step lasts whole microseconds.
            for step_us in range(math.floor(STEP_US * over), math.floor(STEP_US * over) + 3):
                yield [[speed * STEP_US / step_us for speed in each] for each in steps], step_us
        if ends_us >= limits.expire_us:
            return


def _check_possible(robot: Robot, first: Motor, capture_us: int, credit: Credit) -> None:
    """The credit and the write-ahead rule, against the faults and not the nodes' own records."""
    start, end = on_run_clock(capture_us, first), first.run_us
    if robot.faults.throughout(robot.name, DISK_FAULTS, start, end):
        robot.broke("P5: a plan started that no disk can have synced", first)
    if end - start < (robot.group["camera_ms"] + robot.group["sync_ms"]) * 1000:
        robot.broke("P5: a plan started sooner than camera and sync allow", first)
    for node in (robot.name, credit.relay, credit.person or credit.server):
        for span in robot.faults.throughout(node, (*ENDINGS, "pause", "cut"), start, end):
            if span.kind != "drain" and "from" not in span.fault:
                robot.broke("P5: credited to a node that was away", first, f"{span.kind} of {node}")
    if all(robot.faults.throughout(f"{gpu}/model", (*DEATHS, "pause"), start, end)
           for gpu in robot.scenario.pods.get(credit.server, [credit.server])):
        robot.broke("P5: credited to a node that was away", first, f"each GPU of {credit.server}")
