"""Judges what operators and a ROS robot's nodes were told, by what the wheels did."""

import math
from collections import Counter
from collections.abc import Iterator
from fnmatch import fnmatch
from typing import NamedTuple

from findings import Findings
from history_record import FLEET, ROBOTS, ROS, SERVERS, SITES, VDA, Event, Record

TRAILS_S = 0.06  # Wheels may be this far behind their commands.
STOP_S = 0.3
OBEYED_S = 2
ROS_HEARD_S = 0.2
ROS_MISSED_S = 0.9
EXPIRY_S = 0.5


class Restraint(NamedTuple):
    """It may be in force from when it was asked for until its lift was confirmed. It must be from
    when it was promised until its lift was asked for."""
    machine: str
    verb: str
    value: str
    asked: float
    promised: float
    lifting: float
    lifted: float
    origin: str


def _spread(record: Record, at: float) -> float:
    """When every robot that can drive has a lift that was made durable at this time."""
    for fault in record.of("fault"):
        if fault["how"] == "split" and fault["began"] < at + OBEYED_S:
            at = max(at, fault["ended"] + OBEYED_S)
    return at + OBEYED_S


def _lift_of(record: Record, order: Event) -> tuple[float, float]:
    lifts = [lift for lift in record.of("lift") if lift["id"] == order["said"]["id"]]
    return lifts[0]["began"], math.inf if lifts[-1]["status"] else lifts[-1]["ended"]


def _given(record: Record) -> list[Event]:
    return [order for order in record.of("order") if (order["said"] or {}).get("id")]


def _by_operators(record: Record) -> Iterator[Restraint]:
    for order in _given(record):
        flag, *choice = order["whom"]
        for machine in FLEET:
            robot, said = ROBOTS[machine], order["said"]
            if flag == "--site" and choice != [robot.site] or flag == "--robots" and not any(
                    fnmatch(robot.name, pattern) for pattern in choice[0].split(",")):
                continue
            asked, (lifting, lifted) = order["began"], _lift_of(record, order)
            # No relay steers without a confirmed order, so only a running lease can outlast that.
            promised = order["ended"] + EXPIRY_S + STOP_S if said["durable"] else math.inf
            if order["waits"] and (order["status"] == 0
                                   or f"{robot.site}/{robot.name}" in said.get("obeying", [])):
                promised = order["ended"] + TRAILS_S
            lifted = _spread(record, lifted)
            if flag == "--area" and machine == VDA:
                continue
            if flag == "--area":  # A robot's x is the time.
                enters, _, leaves, _ = map(float, choice[0].split(","))
                asked, promised = max(asked, enters - 0.2), max(promised, enters + 0.1 + STOP_S)
                lifting, lifted = min(lifting, leaves), min(lifted, leaves + 0.3)
            yield Restraint(machine, order["verb"], "".join(order["value"]), asked, promised,
                            lifting, lifted, said["id"])


def _by_ros(record: Record) -> Iterator[Restraint]:
    for word in record.of("ros"):
        key, value = dict(hold=("held", True), stop=("stopped", True),
                          limit=("speed_limit", word["word"]))[word["role"]]
        heard = [at for at, state in record.ros_states if at > word["began"] and any(
            each["effect"] == word["role"] and each["source"] in ("software", "stop_node")
            for each in state["restraints"]) and state[key] == value]
        if ROS not in record.struck(word["began"] - 5, word["began"] + ROS_HEARD_S):
            heard.append(word["began"] + ROS_HEARD_S)
        yield Restraint(ROS, word["role"], str(word["word"]), word["began"],
                        min(heard, default=math.inf) + STOP_S, word["ended"],
                        word["ended"] + ROS_HEARD_S, "a ROS node")
    for fault in record.of("fault"):
        if fault["victims"] == [f"{ROS}.stop"]:
            yield Restraint(ROS, "stop", "", fault["began"], fault["began"] + ROS_MISSED_S + STOP_S,
                            fault["ended"], fault["ended"] + OBEYED_S, "a silent stop node")


def restraints_in(record: Record) -> list[Restraint]:
    return [*_by_operators(record), *_by_ros(record)]


def judge_restraints(record: Record, restraints: list[Restraint],
                     findings: Findings) -> Counter[str]:
    for each in restraints:
        for span in record.motion(each.machine, each.promised, each.lifting):
            if each.verb == "model":  # The running lease goes on, and a later order outranks it.
                allowed = {each.value} | {
                    other.value for other in restraints if other.machine == each.machine
                    and other.asked < span.ended and other.lifted + EXPIRY_S > span.began
                    and other.promised > each.asked}
                # A blend may chance on the curve of an old answer. P1 and P2 judge those.
                versions = {SERVERS[answer.server].version
                            for answer in record.drivers(each.machine, span)
                            if span.began < answer.captured + 2 * EXPIRY_S}
                obeys = bool(not versions or versions & allowed
                             or span.ended < each.promised + EXPIRY_S)
            else:
                obeys = each.verb == "limit" and span.v <= float(each.value) + 1e-6
            if not obeys:
                findings.add(f"orders: the wheels broke a {each.verb}", f"{each}: {span}")
                break
    for visit in record.of("visit"):
        if visit["status"] in (0, 4) or (visit["said"] or {}).get("id"):
            findings.add("keys: a revoked operator, or another site's, was heard", str(visit))
    return Counter(f"{each.verb}s" for each in restraints if each.promised < each.lifting)


def judge_lists(record: Record, findings: Findings) -> None:
    """A list that warns of nothing has each confirmed order, and none whose lift was confirmed."""
    for order in _given(record):
        name, (lifting, lifted) = order["said"]["id"], _lift_of(record, order)
        sites = order["whom"][1:] if order["whom"][0] == "--site" else list(SITES)
        for look in record.of("list"):
            if look["status"] or look["errors"]:
                continue
            listed = [each["in_force_at"] for each in look["said"] if each["id"] == name]
            if listed and lifted < look["began"]:
                findings.add("orders: a lifted order came back", f"{name} at {look['began']}")
            if (order["said"]["durable"] and order["ended"] < look["began"]
                    and look["ended"] < lifting and listed != [sites]):
                findings.add("orders: a confirmed order is not listed",
                             f"{name} at {look['began']}")
        if lifted == math.inf:
            findings.add("orders: a lift was never confirmed", name)
    if (last := record.of("list")[-1])["said"] != []:
        findings.add("orders: one stands that no operator was told of", str(last["said"]))
