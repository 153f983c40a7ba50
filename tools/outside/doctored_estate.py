"""Doctored cases for estate_judge.py. Each spoils the calm end of a sound record."""

import copy
from collections.abc import Callable

from doctored_history import invent
from estate_judge import judge_estate
from estate_record import VOTERS, EstateRecord
from findings import Findings

OURS, THEIRS = "c1-tray-1", "c10-tray-1"


def order(record: EstateRecord, who: str, verb: str = "hold", *value: str, savers: int = 4) -> None:
    invent(record, "order", 9, 0, who=who, verb=verb, value=value, whom=["--all"], waits=False,
           said=dict(id="made-up", by=who, durable=True, saved_by=VOTERS[:savers]))
    invent(record, "lift", 1, 0, who=who, id="made-up", status=0, said=None)


def lifted_by_another(record: EstateRecord) -> None:
    order(record, "c1")
    invent(record, "lift", 8.9, 0, who="c10", id="made-up", status=0, said=None)


def comes_back(record: EstateRecord) -> None:
    order(record, "c1")
    invent(record, "list", -1, 0, who="c1", status=0, errors="",
           said=[dict(id="made-up", by="c1")])


def rescue(record: EstateRecord, who: str) -> None:
    invent(record, "rescue", 9, 8, who=who, robot=OURS, left=record.ended,
           told=[["taken", record.ended - 8], ["saw", record.ended - 8, "0"]])


def reanswer(record: EstateRecord, older_s: float = 0, server: str = "") -> None:
    record.answers[OURS] = [
        each._replace(captured=each.captured - older_s, server=server or each.server)
        for each in record.answers[OURS]]


def pose(record: EstateRecord) -> None:
    record.answers["c1-poser"] = record.answers[OURS]
    record.wheels["c1-poser"] = record.wheels[OURS]


# Each case must bring findings whose rules begin so.
CASES: list[tuple[list[str], Callable[[EstateRecord], None]]] = [
    (["orders: the wheels broke a hold", "orders: a confirmed order is not listed"],
     lambda record: order(record, "vendor")),
    (["orders: the wheels broke a hold"], lifted_by_another),
    (["orders: the wheels broke a limit"], lambda record: order(record, "c10", "limit", "0.5")),
    (["orders: half"], lambda record: order(record, "c1", savers=3)),
    (["orders: a lifted order came back", "orders: one stands"], comes_back),
    (["customers: an order bound"], lambda record: record.restraints.update(
        {THEIRS: [(record.ended, ["a hold from an operator's order, 1 by c1/operator: why"])]})),
    (["customers: one was told"], lambda record: invent(
        record, "status", 5, 0, who="c1", words=[], said=dict(name="c10/tray-1"))),
    (["customers: a picture"],
     lambda record: invent(record, "look", 5, 0, who="c1", robot=OURS, saw=3)),
    (["customers: a picture"], lambda record: rescue(record, "c10")),
    (["persons: another drove"], lambda record: rescue(record, "c1")),
    (["persons: one drove with no takeover", "P5: the archive"],
     lambda record: reanswer(record, server="c10")),
    (["keys: a revoked robot drove", "keys: a revoked or forged"],
     lambda record: invent(record, "revoke", 60, 0, name="c10/")),
    (["keys: a revoked or forged"], lambda record: invent(
        record, "list", 5, 0, who="forger", status=0, errors="", said=[])),
    (["keys: a forged robot", "sites: a stray"], pose),
    (["P1"], lambda record: reanswer(record, older_s=0.3)),
    (["P2"], lambda record: record.wheels[OURS].extend(
        [each._replace(began=each.began + 20) for each in record.wheels[OURS]])),
    (["P3", "P5: no model"], lambda record: record.wheels.update({OURS: record.wheels[THEIRS]})),
    (["P4: too sudden"], lambda record: record.wheels[OURS].append(
        record.wheels[OURS][-1]._replace(began=record.wheels[OURS][-1].ended, v=0.4))),
    (["recovery"], lambda record: record.wheels.update({OURS: []}))]


def calm_end(sound: EstateRecord) -> EstateRecord:
    record, since = copy.copy(sound), sound.of("calm")[0]["began"]
    record.ended = sound.of("calm")[0]["ended"]  # Operators stop asking then.
    record.events = [dict(kind="start", began=since, ended=since),
                     *(each for each in sound.events if since < each["began"] < record.ended)]
    record.answers, record.restraints = dict(sound.answers), {}
    record.wheels = {each: sound.motion(each, since, record.ended) for each in sound.wheels}
    return record


def check_doctored_estate(sound: EstateRecord) -> Findings:
    missed, anyway = Findings(), judge_estate(calm_end(sound))[1].counts
    for rules, doctor in CASES:
        doctor(record := calm_end(sound))
        found = judge_estate(record)[1].counts - anyway
        for rule in rules:
            if not any(each.startswith(rule) for each in found):
                missed.add("the judge missed a doctored estate", rule)
    return missed
