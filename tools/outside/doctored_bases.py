"""Doctored cases for tags.py and orders.py. Each spoils a made-up record of a faultless robot."""

from collections.abc import Callable

import orders
from beat import BRIEF_STALL
from findings import Findings
from scenario import LIMITS, TICK_US, Limits
from tags import COMMAND, FRAME, STOPPED, TAG_UNIT, Message, Witnessed, judge_base

SECOND = 50  # Ticks.
SCRIPT: orders.Script = [(0, orders.OVERRUN), (0, orders.CLEAR), (0, orders.HOLD),
                         (0, orders.RESUME), (0, orders.HOLD_UP), (0, orders.LIMIT),
                         (0, orders.LIFT)]


def note(tick: float, kind: int, v: float = 0) -> Message:
    return Message(round(tick * TICK_US), kind, v, 0, 0, 0)


def faultless() -> Witnessed:
    """Every other second has one lease, a ramp of eight ticks. The rest are under a restraint."""
    robot = Witnessed("made-up", Limits(LIMITS), 0)
    for tick in range(9 * SECOND):
        second, step = divmod(tick, SECOND)
        at_us, drives = tick * TICK_US, second % 2 == 0 and 20 <= step < 28
        tag = (second + 1) * TAG_UNIT
        if step == 10:
            robot.messages.append(Message(at_us, FRAME, 0.03, tag, at_us, 0))
        v = 0.03 * (step - 19) if drives else {28: 0.16, 29: 0.08}.get(step, 0) * (1 - second % 2)
        robot.messages.append(
            Message(at_us, COMMAND, v, tag * drives, at_us + 2 * TICK_US, at_us + TICK_US))
    told = {orders.OVERRUN: 0, orders.CLEAR: 0, orders.HOLD: 0, orders.RESUME: 0,
            orders.HOLD_UP: 0, orders.GREW: 13, orders.LIMIT: 0.15, orders.LIFT: 0}
    robot.messages += [note(second * SECOND + 0.5, kind, told[kind])
                       for second, kind in enumerate(told, 1)]
    return robot


def change(robot: Witnessed, kind: int, tick: float, /, **cells: float) -> None:
    robot.messages = [
        each._replace(**cells) if each[:2] == note(tick, kind)[:2] else each  # type: ignore
        for each in robot.messages]


def creep(robot: Witnessed) -> None:
    """Each of two steps is 0.6 ms short."""
    change(robot, COMMAND, 21, at_us=21 * TICK_US + 1200)
    change(robot, COMMAND, 22, at_us=22 * TICK_US + 600)


def blend_twice(robot: Witnessed) -> None:
    """Each sheds a little of both speeds."""
    change(robot, FRAME, 10, w=0.012)
    for tick in range(20, 28):
        change(robot, COMMAND, tick, w=0.012)
    change(robot, COMMAND, 28, v=0.238, w=0.009)
    change(robot, COMMAND, 29, v=0.236, w=0.006)


def leave_the_curve(robot: Witnessed) -> None:
    """A slow command turns as if it had passed through zero."""
    change(robot, COMMAND, 20, v=0.001, w=TAG_UNIT / 30)
    change(robot, COMMAND, 21, v=0.002)


def reverse(robot: Witnessed, lapse_us: int, turns_as_if_v: float) -> None:
    """A backward plan takes over from 0.09 m/s. A base that had braked by itself for 14 ms would
    reach 0.01725 m/s backward."""
    robot.messages.append(Message(11 * TICK_US + 1, FRAME, -0.03, 0.012, 11 * TICK_US, 0))
    change(robot, COMMAND, 22, time_us=24 * TICK_US - lapse_us)
    for tick in range(23, 30):
        change(robot, COMMAND, tick, v=0, w=0)
    change(robot, COMMAND, 23, v=0.01, w=0.012 * turns_as_if_v / 0.03)


def turn_less(robot: Witnessed, turn: float, captured_tick: int = 11) -> None:
    """In mid-ramp, a plan with a lower tag takes over. As a float, that is just under 0.000142."""
    robot.messages.append(
        Message(11 * TICK_US + 1, FRAME, 0.8, 71 * TAG_UNIT, captured_tick * TICK_US, 0))
    change(robot, FRAME, 10, w=0.012)
    for tick in range(20, 28):
        change(robot, COMMAND, tick, w=0.012 if tick < 23 else turn)


def skip(robot: Witnessed, frozen_us: int) -> None:
    robot.messages = [each for each in robot.messages if each.at_us != 5 * TICK_US]
    robot.freezes += [(5 * TICK_US, 5 * TICK_US + frozen_us)] * bool(frozen_us)


def end_late(robot: Witnessed, kind: int, second: int) -> None:
    """The restraint lasts through the next lease."""
    change(robot, kind, second * SECOND + 0.5, at_us=(second * SECOND + 40) * TICK_US)


def restart_forgets(robot: Witnessed, kind: int, second: int) -> None:
    robot.deaths.append(second * SECOND * TICK_US)
    end_late(robot, kind, second)


CASES: list[tuple[str, Callable[[Witnessed], None]]] = [
    ("P1: too old at the start", lambda robot: change(robot, FRAME, 110, time_us=1_899_000)),
    ("P1: the base may keep a command past the expiry",
     lambda robot: change(robot, COMMAND, 127, time_us=2_701_000)),
    ("P2: frame not newer", lambda robot: change(robot, COMMAND, 124, w=TAG_UNIT)),
    ("P2: frame not newer", lambda robot: turn_less(robot, 0.000142, captured_tick=9)),
    ("P3: not braking without a plan", lambda robot: change(robot, COMMAND, 28, v=0.24)),
    ("P3: a plan drove after a local stop",
     lambda robot: robot.messages.append(note(22.5, STOPPED))),
    ("P4: too sudden in real time", creep),
    ("P4: a tick was missed", lambda robot: skip(robot, 0)),
    (BRIEF_STALL, lambda robot: skip(robot, 11_000)),
    ("P5: another robot's plan drove", lambda robot: change(robot, COMMAND, 24, w=0.5)),
    ("P5: another robot's plan drove", blend_twice),
    ("P5: another robot's plan drove", leave_the_curve),
    ("P5: another robot's plan drove", lambda robot: reverse(robot, 14_000, 0.0174)),
    ("P5: another robot's plan drove", lambda robot: reverse(robot, 10_000, 0.01725)),
    ("P5: another robot's plan drove", lambda robot: reverse(robot, 0, 0.001)),
    ("P5: another robot's plan drove", lambda robot: turn_less(robot, 0.000143)),
    (orders.RULES[orders.OVERRUN], lambda robot: restart_forgets(robot, orders.CLEAR, 2)),
    (orders.RULES[orders.LIMIT], lambda robot: restart_forgets(robot, orders.LIFT, 8)),
    (orders.RULES[orders.HOLD], lambda robot: end_late(robot, orders.RESUME, 4)),
    (orders.RULES[orders.HOLD_UP], lambda robot: end_late(robot, orders.GREW, 6)),
    ("memory: frames pile up behind the control thread",
     lambda robot: change(robot, orders.GREW, 6 * SECOND + 0.5, v=16)),
    ("orders: a restraint did not end", lambda robot: robot.deaths.append(440 * TICK_US)),
    ("orders: not carried out as the script says",
     lambda robot: change(robot, orders.LIFT, 8 * SECOND + 0.5, kind=FRAME)),
]


def judged(robot: Witnessed) -> Findings:
    findings = Findings()
    robot.messages.sort()
    judge_base(robot, findings)
    orders.judge_orders(robot, SCRIPT, findings)
    return findings


def check_doctored_bases() -> Findings:
    missed = judged(faultless())
    reverse(robot := faultless(), 14_000, 0.01725)
    missed.merge(judged(robot))
    turn_less(robot := faultless(), 0.000142)
    missed.merge(judged(robot))
    for place, (rule, doctor) in enumerate(CASES):
        doctor(robot := faultless())
        if rule not in judged(robot).counts:
            missed.add("the judge missed a doctored base", f"case {place}: {rule}")
    return missed
