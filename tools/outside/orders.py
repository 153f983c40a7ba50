"""Judges what a robot's own software tells it, by what the base then receives.

field/robot.cpp carries out each order, and tells the base's witness. Restarts come in between.
"""

from collections import Counter
from itertools import pairwise
from signal import SIGKILL, SIGTERM, Signals

from findings import Findings
from motion import ROUNDING
from robot import PROMPT_US
from scenario import SECOND_US
from tags import Message, Witnessed

# OVERRUN: odometry has shown 1.8 m/s for 0.7 s. HOLD_UP: the control thread waits for 3 s, while
# 300 large frames come. GREW ends that, with the megabytes by which the process grew.
OVERRUN, CLEAR, LIMIT, LIFT, HOLD, RESUME, HOLD_UP, GREW = range(5, 13)
MOST_GROWTH_MB = 32 * 0.4 + 3  # The images that may wait, and the allocator's slack.
DRIVES_WITHIN_US = 5 * SECOND_US

Script = list[tuple[float, int | Signals]]
ORDERS: dict[str, Script] = {
    "overrun": [(8, OVERRUN), (12, SIGKILL), (17, SIGTERM), (22, CLEAR), (30, SIGKILL)],
    "limit": [(8, LIMIT), (12, SIGKILL), (17, SIGTERM), (22, LIFT), (30, SIGKILL)],
    "hold": [(at_s + after_s, order) for at_s in (8, 16, 24, 32)
             for after_s, order in ((0, HOLD), (1.5, RESUME))],
    "held-up": [(8, HOLD_UP), (24, HOLD_UP)]}
RULES = {OVERRUN: "halt: a plan drove before a base's overrun was cleared",
         HOLD: "hold: a plan drove during a hold",
         HOLD_UP: "orders: the control thread was not held up",
         LIMIT: "P4: over the speed limit"}


def judge_orders(robot: Witnessed, script: Script, findings: Findings) -> Counter[str]:
    told = [each for each in robot.messages if each.kind >= OVERRUN]
    if [each.kind for each in told if each.kind != GREW] != [
            order for _, order in script if not isinstance(order, Signals)] or (
            len(told) % 2):
        findings.add("orders: not carried out as the script says", robot.name)
        return Counter()
    commands = robot.commands()
    for began, ended in zip(told[::2], told[1::2]):
        for last, command in pairwise(commands):
            if began.at_us < command.at_us < ended.at_us and _disobeys(robot, began, last, command):
                findings.add(RULES[began.kind], f"{robot.name}: {command}")
        if ended.kind == GREW and ended.v > MOST_GROWTH_MB:
            findings.add("memory: frames pile up behind the control thread",
                         f"{robot.name}: {ended.v:.0f} MB")
        # The end of a restraint outlasts a restart too.
        for since_us in [ended.at_us, *(at for at in robot.deaths if at > ended.at_us)]:
            until_us = since_us + (3 if began.kind == LIMIT else 1) * DRIVES_WITHIN_US
            if not any(since_us < each.at_us < until_us and each.w
                       and abs(each.v) > began.v + ROUNDING for each in commands):
                findings.add("orders: a restraint did not end", f"{robot.name} at {since_us}")
    return Counter(restraints=len(told) // 2)


def _disobeys(robot: Witnessed, order: Message, last: Message, command: Message) -> bool:
    """A tick that has begun runs on, and so does a lease while the control thread waits."""
    grace_us = PROMPT_US + robot.delayed_us(command) + robot.limits.expire_us * (
        order.kind == HOLD_UP)
    if command.at_us <= order.at_us + grace_us:
        return False
    if order.kind == LIMIT:
        return abs(command.v) > max(order.v, abs(last.v) - robot.limits.axes[0].fall) + ROUNDING
    return bool(command.w)
