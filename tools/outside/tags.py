"""Judges a deployed robot by what its base received, and when.

Each frame carries a tag, which the model returns as its plan's rate of turning. The robots' limits
let any such rate be reached, or left, in one step. So each command that a plan gave names its robot
and frame, and a command with no turn is a brake. Neither the robot's word nor its ticks are needed.
"""

from collections import Counter
from dataclasses import dataclass, field
from typing import NamedTuple

from beat import BRIEF_STALL, BRIEF_US
from findings import Findings
from motion import SLACK_US, STOP_US, sudden_pairs, time_needed_us
from robot import PROMPT_US
from scenario import TICK_US, Limits

COMMAND, FRAME, STOPPED, RELEASING, REPLACED = range(5)  # orders.py has further kinds.
ROBOTS = 64
TAG_UNIT = 2e-6
HELD_UP_US = 8000
UNSEEN_US = 750  # The timer sleeps through this much of a stall.


class Message(NamedTuple):
    at_us: int
    kind: int
    v: float
    w: float
    time_us: int  # A command's valid_until, or a frame's capture.
    accept_by_us: int


@dataclass
class Witnessed:
    name: str
    limits: Limits
    timeout_us: int  # 0: the base obeys each command's deadlines.
    messages: list[Message] = field(default_factory=list)
    stalls: list[tuple[int, int]] = field(default_factory=list)  # Of its core.
    freezes: list[tuple[int, int]] = field(default_factory=list)
    deaths: list[int] = field(default_factory=list)

    def commands(self) -> list[Message]:
        return [each for each in self.messages if each.kind == COMMAND and (
            self.timeout_us or each.at_us <= each.accept_by_us)]

    def lapse_us(self, command: Message) -> int:
        return command.at_us + self.timeout_us if self.timeout_us else command.time_us

    def delayed_us(self, command: Message) -> int:
        """By how much the host or a freeze can have delayed the command."""
        return self.stalled_us(command.at_us - TICK_US, command.at_us)

    def stalled_us(self, start: int, end: int) -> int:
        return sum(min(end, woke) - max(start, due) + UNSEEN_US
                   for due, woke in self.stalls + self.freezes if due < end and woke > start)

    def held_up(self, start: int, end: int) -> bool:
        long = [(due, woke) for due, woke in self.stalls if woke - due >= HELD_UP_US]
        return any(due <= end and woke >= start for due, woke in long + self.freezes)


def tag_of(turn: float) -> int:
    return round(turn / TAG_UNIT)


def judge_base(robot: Witnessed, findings: Findings) -> Counter[str]:
    """Returns counts of what it saw."""
    def broke(rule: str, command: Message, detail: object = "") -> None:
        findings.add(rule, f"{robot.name} at {command.at_us} ({command.v} {command.w}) {detail}")

    limits, commands, seen = robot.limits, robot.commands(), Counter[str]()
    captures = {tag_of(each.w): each.time_us for each in robot.messages if each.kind == FRAME}
    for since, at, _ in sudden_pairs([each.at_us for each in commands],
                                     [each.v for each in commands], limits.axes[0]):
        broke("P4: too sudden in real time", commands[at],
              f"{commands[at].at_us - commands[since].at_us} us after {commands[since].v}")
    newest_us = lease_end_us = due_us = 0
    for last, command, following in zip([commands[0]] + commands, commands,
                                        commands[1:] + [commands[-1]._replace(at_us=1 << 62)]):
        gap_us, lapse_us = command.at_us - last.at_us, robot.lapse_us(command)
        seen.update(commands=1, planned=bool(command.w), changes=command.v != last.v)

        if abs(command.v) > limits.axes[0].top:
            broke("P4: too fast", command)

        due_us = min(command.at_us, due_us + TICK_US) if gap_us else command.at_us
        if command.at_us - due_us > TICK_US - SLACK_US:
            due_us = command.at_us
            if not any(last.at_us - TICK_US <= at <= command.at_us for at in robot.deaths):
                if not robot.held_up(last.at_us - TICK_US, command.at_us):
                    broke("P4: a tick was missed", command, f"{gap_us} us after the last")
                elif robot.stalled_us(last.at_us - 2 * TICK_US, command.at_us) <= BRIEF_US:
                    broke(BRIEF_STALL, command, f"{gap_us} us after the last")
                else:
                    seen["gaps_excused"] += 1
        if gap_us > 3 * TICK_US and not (robot.timeout_us and robot.delayed_us(command)) and (
                robot.lapse_us(last) + time_needed_us(last.v, 0, limits.axes[0]) > command.at_us
                or time_needed_us(0, command.v, limits.axes[0]) > TICK_US + SLACK_US):
            broke("P4: commanded before the base was at rest", command)

        # A base that only knows a timeout cannot refuse a command that a freeze made late.
        late_us = robot.delayed_us(command) if robot.timeout_us else 0
        if late_us and robot.held_up(command.at_us - TICK_US, command.at_us):
            late_us = max(late_us, gap_us)
        if command.w:
            captured_us = captures.get(tag_of(command.w))
            lease_end_us = min(lapse_us, following.at_us, command.at_us + TICK_US)
            if captured_us is None:
                broke("P5: another robot's plan drove", command, tag_of(command.w) % ROBOTS)
                continue
            if command.w != last.w:
                seen["plans"] += 1
                if captured_us <= newest_us:
                    broke("P2: frame not newer", command)
                if command.at_us - captured_us > limits.accept_us + late_us:
                    broke("P1: too old at the start", command, command.at_us - captured_us)
            newest_us = captured_us
            if lapse_us - captured_us > limits.expire_us + late_us:
                broke("P1: the base may keep a command past the expiry", command,
                      lapse_us - captured_us)
        elif command.v:
            if not 0 < command.v / (last.v or -command.v) < 1:
                broke("P3: not braking without a plan", command, f"after {last.v}")
            rests_us = min(following.at_us, lapse_us + time_needed_us(command.v, 0, limits.axes[0]))
            if rests_us > lease_end_us + STOP_US + late_us:
                broke("P3: not at rest within 300 ms", command, rests_us - lease_end_us)

    held, replaced_us, since_us = False, 0, 0
    for each in robot.messages:
        if each.kind in (STOPPED, RELEASING, REPLACED):
            held, since_us = each.kind == STOPPED, each.at_us
            replaced_us = each.at_us if each.kind == REPLACED else replaced_us
            seen["stops_and_new_tasks"] += each.kind != RELEASING
        elif each.kind == FRAME:
            held = False  # It was killed with the stop on.
        # A tick that has begun runs on.
        elif each.kind == COMMAND and each.w and (
                each.at_us > since_us + robot.delayed_us(each) + PROMPT_US):
            if held:
                broke("P3: a plan drove after a local stop", each, each.at_us - since_us)
            elif captures.get(tag_of(each.w), replaced_us) < replaced_us:
                broke("instruction: a replaced task's plan drove", each, each.at_us - replaced_us)
    return seen


def judge_log(robot: Witnessed, rows: list[dict[str, str]], answered: set[tuple[str, int]],
              findings: Findings) -> None:
    """The log has each command that moved the base, under a version that gave that answer."""
    def key(v: float, w: float) -> tuple[int, int]:
        return round(v * 1e6), tag_of(w)

    logged = Counter(key(float(row["v"]), float(row["w"])) for row in rows)
    for v, tag in Counter(key(each.v, each.w) for each in robot.commands()) - logged:
        if v or tag:
            findings.add("P5: not in the log", f"{robot.name}: {v} um/s of {tag}")
    frames: dict[tuple[str, str], int] = {}
    for row in rows:
        tag = tag_of(float(row["w"]))
        if row["source"] == "plan" and (
                (row["model_version"], tag) not in answered
                or frames.setdefault((row["boot"], row["frame"]), tag) != tag):
            findings.add("P5: the model gave no such answer", f"{robot.name}: {row}")
