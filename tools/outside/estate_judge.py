#!/usr/bin/env python3
"""Judges the record that estate.py left in a folder. Exits with 1 on a finding.

Example: tools/outside/estate_judge.py out/outside/estate/1
"""

import json
import math
import re
import sys
from collections import Counter
from collections.abc import Iterator
from fnmatch import fnmatch
from itertools import pairwise
from pathlib import Path

from estate_record import (CUSTOMERS, DESKS, FLEET, GPUS, OPERATORS, OWN, OWN_RELAYS, ROBOTS,
                           VOTERS, EstateRecord, full_name, reaches, site_of)
from findings import Findings
from history_judge import judge_crashes, judge_wheels
from history_orders import EXPIRY_S, STOP_S, TRAILS_S, Restraint, judge_restraints
from history_record import Event

NAMES = rf"\b(?:{'|'.join(CUSTOMERS)}|{OWN}|{OPERATORS[OWN]}|pod-\w+|robot \d+(?! ms))\b"
REVOKED_S = 10
BACK_S, STEP_S = 10, 0.25


def given(record: EstateRecord) -> list[Event]:
    return [order for order in record.of("order") if (order["said"] or {}).get("id")]


def lift_of(record: EstateRecord, order: Event) -> tuple[float, float]:
    lifts = [lift for lift in record.of("lift")
             if (lift["id"], lift["who"]) == (order["said"]["id"], order["who"])]
    return (min((lift["began"] for lift in lifts), default=math.inf),
            min((lift["ended"] for lift in lifts if not lift["status"]), default=math.inf))


def names(order: Event, machine: str) -> bool:
    (flag, *choice), robot = order["whom"], ROBOTS[machine]
    return reaches(order["who"], robot.site) and (
        flag == "--all" or choice == [robot.site] if flag != "--robots" else
        fnmatch(full_name(machine) if "/" in choice[0] else robot.name, choice[0]))


def restraints_in(record: EstateRecord) -> Iterator[Restraint]:
    for order in given(record):
        said = order["said"]
        for machine in FLEET:
            if not names(order, machine):
                continue
            promised = order["ended"] + EXPIRY_S + STOP_S if said["durable"] else math.inf
            if order["waits"] and order["status"] == 0 or {
                    full_name(machine), ROBOTS[machine].name} & set(said.get("obeying", [])):
                promised = order["ended"] + TRAILS_S
            yield Restraint(machine, order["verb"], "".join(order["value"]), order["began"],
                            promised, *lift_of(record, order), said["id"])


def told(rescue: Event, word: str, never: float = math.inf) -> float:
    return float(next((each[1] for each in rescue["told"] if each[0] == word), never))


def judge_persons(record: EstateRecord, machine: str, findings: Findings) -> Counter[str]:
    rescues = [each for each in record.of("rescue") if each["robot"] == machine
               and reaches(each["who"], ROBOTS[machine].site)]
    seen = Counter[str]()
    for rescue in rescues:
        taken = told(rescue, "taken")
        until = min([told(rescue, "returning"), *(
            lift["began"] for lift in record.of("lift")
            if lift["who"] == rescue["who"] and lift["began"] > rescue["began"]
            and (lift["said"] or {}).get("why") in (None, "a rescue")), *(
            told(other, "taking") for other in rescues
            if other is not rescue and other["ended"] > rescue["began"])])
        seen["takeovers"] += taken < until
        for span in record.motion(machine, taken + EXPIRY_S, until):
            drivers = {each.server for each in record.drivers(machine, span)
                       if span.began < each.captured + 2 * EXPIRY_S}
            if drivers and rescue["who"] not in drivers:
                findings.add("persons: another drove under a confirmed takeover",
                             f"{machine}: {drivers} in {span}, taken by {rescue['who']} at {taken}")
                break
    for span in record.wheels[machine]:
        drivers = {each.server for each in record.drivers(machine, span)}
        if drivers and drivers <= DESKS.keys():
            seen["spans_by_persons"] += 1
            if not any(each["who"] in drivers and told(each, "taking") < span.began
                       < each["left"] + EXPIRY_S for each in rescues):
                findings.add("persons: one drove with no takeover", f"{machine}: {drivers} {span}")
    return seen


def foreign(text: str, site: str) -> list[str]:
    """What names another customer or its operator, or a server."""
    return [word for word in re.findall(NAMES, text)
            if word not in (site, *(f"robot {index}" for index, robot in enumerate(ROBOTS.values())
                                    if robot.site == site))]


def judge_apartness(record: EstateRecord, findings: Findings) -> Counter[str]:
    seen = Counter[str]()
    for event in record.events:
        if (site := site_of(event.get("who", ""))) in CUSTOMERS:
            asked = " ".join(event.get("words", [event.get("robot", "")]))
            answer = json.dumps([event.get(each) for each in ("said", "errors", "told")])
            seen["answers_read"] += 1
            if leaked := set(foreign(answer, site)) - set(foreign(asked, site)):
                findings.add("customers: one was told of another", f"{leaked}: {event}"[:600])
        if event["kind"] in ("look", "rescue"):
            pictures = {int(each[2].split()[0]) for each in event.get("told", [])
                        if each[0] == "saw"} | {event.get("saw")} - {None}
            seen["pictures"] += len(pictures)
            if pictures - {list(ROBOTS).index(event["robot"])} or pictures and not reaches(
                    event["who"], ROBOTS[event["robot"]].site):
                findings.add("customers: a picture went astray", str(event)[:600])
    givers = {name: who for who, name in OPERATORS.items() if who != "forger"}
    for machine, changes in record.restraints.items():
        for at, restraints in changes:
            for name, giver in re.findall(r"order, (\S+) by (\S+):", str(restraints)):
                if not reaches(givers[giver], ROBOTS[machine].site) or any(
                        order["said"]["id"] == name and order["who"] == givers[giver]
                        and not names(order, machine) for order in given(record)):
                    findings.add("customers: an order bound a robot that it is not for",
                                 f"{machine} at {at}: {restraints}")
    return seen + Counter(pryings=len(record.of("prying")))


def was_heard(event: Event) -> bool:
    return bool(event.get("said") and event["kind"] == "status" or event.get("saw") is not None
                or event["kind"] == "list" and (event["status"] == 0 or event["said"]))


def judge_keys(record: EstateRecord, findings: Findings) -> Counter[str]:
    """A hub that is cut off or paused has its 10 s once it is back."""
    refused, seen = {"forger": 0.0}, Counter[str]()
    for revoke in record.of("revoke"):
        due = revoke["ended"] + REVOKED_S
        for fault in record.faults(revoke["began"], due):
            if fault["how"] in ("split", "cut", "pause") and fault["began"] < revoke["ended"] + 1:
                due = max(due, fault["ended"] + REVOKED_S)
        seen["revocations"] += 1
        refused |= {who: due for who, name in OPERATORS.items() if name.startswith(revoke["name"])}
        for machine in FLEET:
            if full_name(machine).startswith(revoke["name"]) and (
                    moved := record.motion(machine, due + EXPIRY_S + STOP_S, math.inf)):
                findings.add("keys: a revoked robot drove", f"{machine}: {moved[0]}, due {due}")
    for event in record.events:
        if event["began"] > refused.get(event.get("who", ""), math.inf) and was_heard(event):
            findings.add("keys: a revoked or forged operator was heard", str(event)[:600])
    return seen


def judge_orders(record: EstateRecord, findings: Findings) -> None:
    for order in given(record):
        said, (lifting, lifted) = order["said"], lift_of(record, order)
        voters = OWN_RELAYS if order["who"] == OWN else VOTERS
        # A command that waits leaves out a voter that has fallen silent since it saved.
        savers = {*said["saved_by"], *(name for fault in record.of("fault")
                                       for name in fault["victims"] if order["waits"]
                                       and order["began"] < fault["began"] < order["ended"])}
        if said["durable"] and 2 * len(savers & set(voters)) <= len(voters):
            findings.add("orders: half of the voters confirmed one", str(said))
        for look in record.of("list"):
            if look["status"] or look["errors"] or not (look["who"] == order["who"] or any(
                    order["who"] == "vendor" and ROBOTS[each].site == look["who"]
                    and names(order, each) for each in FLEET)):
                continue
            listed = any((each["id"], each.get("by")) == (said["id"], said["by"])
                         and "lifted" not in each for each in look["said"])
            case = f"{said['id']} of {order['who']}, for {look['who']} at {look['began']}"
            if listed and lifted < look["began"]:
                findings.add("orders: a lifted order came back", case)
            if not listed and said["durable"] and (
                    order["ended"] < look["began"] and look["ended"] < lifting):
                findings.add("orders: a confirmed order is not listed", case)
        if lifted == math.inf:
            findings.add("orders: a lift was never confirmed", said["id"])
    for who, last in {look["who"]: look for look in record.of("list")}.items():
        if [each for each in last["said"] or [] if "lifted" not in each]:
            findings.add("orders: one stands that no operator was told of", f"{who}: {last}")


def served(record: EstateRecord, relays: list[str]) -> set[int]:
    """The steps in which over half of the voters have caught up, and a pod has a GPU."""
    steps, caught_up = set[int](), set[str]()
    for step in range(int(record.ended / STEP_S)):
        struck = record.struck(step * STEP_S - 2, (step + 1) * STEP_S)
        up = set(relays) - struck
        caught_up &= up
        if up == set(relays) or 2 * len(caught_up) > len(relays):
            caught_up = up
        if 2 * len(caught_up) > len(relays) and any(
                not {gpu.partition(".")[0], f"{gpu}.model"} & struck for gpu in GPUS):
            steps.add(step)
    return steps


def judge_recovery(record: EstateRecord, restraints: list[Restraint], machine: str,
                   findings: Findings) -> None:
    excused = [(each.asked, each.lifted) for each in restraints
               if each.machine == machine and each.verb == "hold"]
    excused += [(each["began"], each["ended"]) for each in record.of("rescue")
                if each["robot"] == machine and reaches(each["who"], ROBOTS[machine].site)]
    excused += [(each["began"], each["ended"]) for each in record.of("fault")
                if machine in each["victims"]]
    excused += [(each["began"], math.inf) for each in record.of("revoke")
                if full_name(machine).startswith(each["name"])]
    steps = served(record, list(OWN_RELAYS) if ROBOTS[machine].site == OWN else VOTERS)
    driven = [(span.began, span.ended) for span in record.wheels[machine] if span.planned]
    for (_, began), (ended, _) in pairwise(
            [(0, record.of("start")[0]["ended"]), *driven, (record.ended, 0)]):
        owed_s = 0.0
        for step in range(math.ceil(began / STEP_S), int(ended / STEP_S)):
            owed = step in steps and not any(one < step * STEP_S < two for one, two in excused)
            if (owed_s := owed_s + STEP_S if owed else 0) > BACK_S:
                findings.add("recovery: a robot stands for no reason",
                             f"{machine} from {step * STEP_S - owed_s:.1f} to {ended:.1f} s")
                break


def judge_estate(record: EstateRecord) -> tuple[str, Findings]:
    findings, seen, restraints = Findings(), Counter[str](), list(restraints_in(record))
    for machine in ROBOTS:
        seen += judge_wheels(record, machine, findings) + judge_persons(record, machine, findings)
    for machine in FLEET:
        judge_recovery(record, restraints, machine, findings)
    if any(record.answers[machine] for machine in ROBOTS.keys() - FLEET):
        findings.add("keys: a forged robot's frame was answered", "")
    seen += judge_restraints(record, restraints, findings) + judge_apartness(record, findings)
    seen += judge_keys(record, findings)
    judge_orders(record, findings)
    judge_crashes(record, findings)
    seen["faults"] = len(record.of("fault"))
    return "  ".join(f"{name} {count}" for name, count in seen.items()), findings


if __name__ == "__main__":
    summary, found = judge_estate(EstateRecord(Path(sys.argv[1])))
    print(summary, *found.lines(), sep="\n")
    sys.exit(bool(found.counts))
