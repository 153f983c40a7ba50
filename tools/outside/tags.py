"""Judges a deployed robot by what its base received, and when.

Each frame carries a tag, which the model returns as its plan's rate of turning. The robots' limits
let any such rate be reached, or left, in one step. So each command that a plan gave names its robot
and frame, and a command with no turn is a brake. Neither the robot's word nor its ticks are needed.
While a robot speeds up, its turn keeps to the plan's curve, and a command may then fit several
frames. Some choice among those must keep every promise.
"""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import pairwise
from typing import NamedTuple

from beat import BRIEF_STALL, BRIEF_US
from findings import Findings
from motion import SLACK_US, STOP_US, sudden_pairs, time_needed_us
from robot import PROMPT_US
from scenario import LIMITS, TICK_US, Limits

COMMAND, FRAME, STOPPED, RELEASING, REPLACED = range(5)  # orders.py has further kinds.
TAG_UNIT = 2e-6
ROUNDED = 1.6e-6  # Of a speed.
LINEAR = Limits(LIMITS).axes[0]
LAPSE_US = 14_000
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

    def taken(self) -> list[Message]:
        return [each for each in self.messages if each.kind == COMMAND and (
            self.timeout_us or each.at_us <= each.accept_by_us)]

    def renewals(self) -> set[Message]:
        """Each repeats a command within its tick, to the end of the next."""
        return {each for last, each in pairwise(self.taken())
                if (each.v, each.w) == (last.v, last.w)
                and each.accept_by_us <= last.at_us + TICK_US
                and last.time_us < each.time_us <= each.accept_by_us + TICK_US}

    def commands(self) -> list[Message]:
        renewals = self.renewals()
        return [each for each in self.taken() if each not in renewals]

    def frames(self) -> list[Message]:
        return [each for each in self.messages if each.kind == FRAME]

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


def fitting(frames: list[Message], v: float, w: float, last_v: float, last_w: float,
            lapse_us: int) -> list[Message]:
    """Those whose plan can give that command. A turn need not fall to the curve.

    A plan's first command also suits a base that has braked by itself for `lapse_us`. Such a base
    reverses sooner, so the turn may rise to the curve at that base's speed.
    """
    left = max(0, abs(last_v) - LINEAR.fall * lapse_us / TICK_US)
    reversed_v = LINEAR.rise * (1 - left / LINEAR.fall) if lapse_us else 0

    def fits(frame: Message) -> bool:
        least = most = min(1, max(0, v / frame.v)) if frame.v else 1
        if last_v * frame.v < 0:
            most = min(1, max(least, reversed_v / abs(frame.v)))
        slack = ROUNDED * (1 + frame.w / abs(frame.v)) if least < 1 else TAG_UNIT / 2
        whole = round(frame.w, 6)  # A command is in whole microradians a second.
        return frame.w * least - slack <= w <= max(frame.w * most + slack, min(last_w, whole))

    return list(filter(fits, frames))


def _blends(limits: Limits, last: Message, command: Message) -> bool:
    """Both axes have braked for the same part of a tick. If that part is what follows the last
    command's deadline, the plan itself may have slowed the robot by more."""
    share = (last.w - command.w) / limits.axes[1].fall
    more = abs(last.v) - abs(command.v) - share * limits.axes[0].fall
    lapsed_us = command.accept_by_us - last.time_us
    from_expiry = lapsed_us > 0 and last.v * command.v > 0 and abs(lapsed_us - share * TICK_US) <= 1
    return share > 0 and abs(last.v - command.v) > ROUNDED and more > -ROUNDED and (
        more < ROUNDED or from_expiry)


def judge_base(robot: Witnessed, findings: Findings) -> Counter[str]:
    """Returns counts of what it saw."""
    def broke(rule: str, command: Message, detail: object = "") -> None:
        findings.add(rule, f"{robot.name} at {command.at_us} ({command.v} {command.w}) {detail}")

    limits, commands, seen = robot.limits, robot.commands(), Counter[str]()
    frames, captures = robot.frames(), dict[Message, int]()
    driving: list[Message] = []  # The frames whose plan can have given the last command.
    for since, at, _ in sudden_pairs([each.at_us for each in commands],
                                     [each.v for each in commands], limits.axes[0]):
        broke("P4: too sudden in real time", commands[at],
              f"{commands[at].at_us - commands[since].at_us} us after {commands[since].v}")
    newest_us = lease_end_us = due_us = 0
    blends = False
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
        blends = not blends and _blends(limits, last, command)  # A stop has only one.
        turns = command.w and not blends
        braked_us = 0 if robot.timeout_us else command.accept_by_us - last.time_us
        fit = fitting([each for each in frames if each.at_us < command.at_us
                       and (turns or each.time_us > command.at_us - limits.expire_us)],
                      command.v, command.w, last.v, last.w, min(max(0, braked_us), LAPSE_US))
        tests: dict[str, Callable[[Message], bool]] = {
            "P5: another robot's plan drove": lambda _: True,
            "P2: frame not newer": lambda frame: frame in driving or frame.time_us > newest_us,
            "P1: too old at the start": lambda frame: frame in driving or (
                command.at_us - frame.time_us <= limits.accept_us + late_us),
            "P1: the base may keep a command past the expiry":
                lambda frame: bool(lapse_us - frame.time_us <= limits.expire_us + late_us)}
        for rule, test in tests.items():
            if not (fit := list(filter(test, fit))) and turns:
                broke(rule, command)
                break
        driving = fit
        if turns:
            lease_end_us = min(lapse_us, following.at_us, command.at_us + TICK_US)
            if driving:
                seen["plans"] += driving[0].time_us > newest_us
                newest_us, captures[command] = driving[0].time_us, driving[-1].time_us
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
            elif captures.get(each, replaced_us) < replaced_us:
                broke("instruction: a replaced task's plan drove", each, each.at_us - replaced_us)
    return seen


def judge_log(robot: Witnessed, rows: list[dict[str, str]], answered: set[tuple[str, int]],
              findings: Findings) -> None:
    """The log has each command that moved the base, under a version that gave that answer."""
    def key(v: float, w: float) -> tuple[int, int]:
        return round(v * 1e6), tag_of(w)

    logged = Counter(key(float(row["v"]), float(row["w"])) for row in rows)
    for um_s, tag in Counter(key(each.v, each.w) for each in robot.commands()) - logged:
        if um_s or tag:
            findings.add("P5: not in the log", f"{robot.name}: {um_s} um/s of {tag}")
    frames, turns = robot.frames(), dict[tuple[str, int], float]()
    speeds = dict[tuple[str, int], float]()  # The slowest candidate of each tick.
    fit: dict[tuple[str, str], list[Message]] = {}
    for row in rows:
        boot, tick, v, w = row["boot"], int(row["tick"]), float(row["v"]), float(row["w"])
        speeds[boot, tick] = min(filter(None, (v, speeds.get((boot, tick)))), key=abs, default=0)
        turns[boot, tick] = max(w, turns.get((boot, tick), 0))
        if row["source"] == "plan":
            starts = (boot, row["frame"]) not in fit or row["confirmed"] != "1"
            fit[boot, row["frame"]] = [
                each for each in fitting(
                    fit.get((boot, row["frame"]), frames), v, w, speeds.get((boot, tick - 1), 0),
                    turns.get((boot, tick - 1), 0), LAPSE_US * (starts and not robot.timeout_us))
                if (row["model_version"], tag_of(each.w)) in answered]
            if not fit[boot, row["frame"]]:
                findings.add("P5: the model gave no such answer", f"{robot.name}: {row}")
