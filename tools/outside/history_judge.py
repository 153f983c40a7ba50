#!/usr/bin/env python3
"""Judges the record that history.py left in a folder. Exits with 1 on a finding.

Example: tools/outside/history_judge.py out/outside/history/1
"""

import sys
from collections import Counter
from itertools import pairwise
from pathlib import Path

from findings import Findings
from history_archive import disk_lost, judge_archive
from history_orders import (EXPIRY_S, STOP_S, Restraint, judge_lists, judge_restraints,
                            restraints_in)
from history_quorum import STEP_S, steered
from history_record import FLEET, ROBOTS, ROS, SERVERS, SPEED, Answer, Record, Span
from history_status import judge_status
from history_vda import judge_routes, restraints_by_manager
from tables import small_table

ACCEL, BRAKE, TURN_BRAKE = 1.5, 4, 400
TICK_S, RENEWAL_S = 0.02, 0.04
BACK_S = 5
ROS_BACK_S = BACK_S + 6  # The bridge first waits for every node.
RADIO_GAP_S = 1  # A robot that had to dial again would stand for longer.


def judge_wheels(record: Record, machine: str, findings: Findings) -> Counter[str]:
    ticks = record.folder / f"{machine}.csv"
    logged = {answer for row in (small_table(ticks) if ticks.exists() else [])
              if row["source"] == "plan" and float(row["v"])
              for answer in record.plans(machine, float(row["v"]), float(row["w"]))
              if record.servers[answer.server][:2] == (row["server"] or row.get("person"),
                                                       row["model_version"])}
    wheels, plans, lost = record.wheels[machine], set[Answer](), disk_lost(record, machine)
    newest, changed, planned = 0.0, 0.0, Span(0, 0, 0, 0, 0, 0)
    for last, span in pairwise(wheels):
        def expect(rule: str, kept: object) -> None:
            if not kept:
                findings.add(rule, f"{machine}: {span} after {last}, for {newest}")

        expect("P4: too fast", 0 <= span.v <= SPEED + 1e-6)
        if machine == ROS:  # Its spans are commands. A step does not count from a renewal.
            rate = (span.v - last.v) / (min(span.began - changed + 0.001, TICK_S) + 1e-6)
            changed = span.began if span.v != last.v else changed
            rested = last.v <= BRAKE * (span.began - last.ended)
            expect("P4: a ROS command was too sudden",
                   -BRAKE <= rate <= ACCEL or rested and span.v <= ACCEL * TICK_S + 1e-6)
        else:  # A keeper restarts at rest.
            rate = (span.v - last.v) / (span.began - last.ended + 0.001)
            expect("P4: too sudden", -BRAKE <= rate <= ACCEL
                   or f"{machine}.base" in record.struck(last.ended, span.began))
        answers = record.drivers(machine, span)
        if not answers or answers[0].captured < newest:
            # A blend, or a renewal of one, has what a short brake left of the last plan's speeds.
            expect("P2: frame not newer" if answers else "P5: no model gave this robot that plan",
                   not span.planned or span.began < planned.ended + RENEWAL_S
                   and span.asked_v < planned.asked_v and 0 < span.asked_w / planned.asked_w < 1)
            expect("P3: not at rest within 300 ms",
                   not (span.v or span.w) or span.ended < planned.ended + STOP_S)
            continue
        planned, newest = span, answers[0].captured
        expiry = newest + EXPIRY_S
        expect("P1: the wheels followed a plan past its expiry, and no other renewed it",
               span.ended <= expiry or span.ended <= expiry + RENEWAL_S and any(
                   each.at < max(expiry, span.began) and span.ended <= each.captured + EXPIRY_S
                   for each in record.answers[machine]))
        if plans.isdisjoint(answers) and span.began > lost:
            expect("P5: the archive lacks a plan, or credits another server", logged & set(answers))
        plans.update(answers)
    if (len(plans) > 50) != (machine in record.fleet) or plans and machine not in record.fleet:
        findings.add("sites: a stray drove, or a robot hardly did", f"{machine}: {len(plans)}")
    return Counter(plans=len(plans), batched=sum(plan.rows > 1 for plan in plans))


def may_stand(record: Record, restraints: list[Restraint], machine: str, at: float) -> bool:
    site, struck = ROBOTS[machine].site, record.struck(at, at + STEP_S)
    orders = [each for each in restraints
              if each.machine == machine and each.asked - STEP_S < at < each.lifted]
    versions = {server.version for name, server in SERVERS.items()
                if site in server.sites and name not in struck}
    return (any(name.partition(".")[0] == machine for name in struck) or not versions
            or any(each.verb in ("hold", "stop") or each.verb == "model"
                   and each.value not in versions for each in orders))


def judge_recovery(record: Record, restraints: list[Restraint], machine: str,
                   findings: Findings) -> Counter[str]:
    driven = [(span.began, span.ended) for span in record.wheels[machine] if span.planned]
    started, has_relay = record.of("start")[0]["ended"], steered(record, machine)
    for (_, began), (ended, _) in pairwise([(0, started), *driven, (record.ended, 0)]):
        owed_s = 0.0
        for step in range(int((ended - began) / STEP_S)):
            at = began + step * STEP_S
            owed = int(at / STEP_S) in has_relay and not may_stand(record, restraints, machine, at)
            owed_s = owed_s + STEP_S if owed else 0
            if owed_s > (ROS_BACK_S if machine == ROS else BACK_S):
                findings.add("recovery: a robot stands for no reason",
                             f"{machine} from {at - owed_s:.1f} to {ended:.1f} s")
                break
            if (owed_s > RADIO_GAP_S and not record.struck(began - BACK_S, at) and any(
                    fault["victims"] == [machine] for fault in record.faults(at - owed_s, at))):
                findings.add("radios: a robot stood while it had one", f"{machine} at {at:.1f} s")
                break
    return Counter(radio_outages=sum(
        fault["how"] == "radio" and fault["victims"] == [machine] for fault in record.of("fault")))


def judge_crashes(record: Record, findings: Findings) -> None:
    for event in record.of("fault", "end"):
        if event.get("dead") or any(event.get("exits", {}).values()) or event.get(
                "status") not in (None, 0, -9, -15):
            findings.add("a node crashed", str(event))


def judge_history(record: Record) -> tuple[str, Findings]:
    findings, seen = Findings(), Counter[str]()
    restraints = [*restraints_in(record), *restraints_by_manager(record)]
    for machine in ROBOTS:
        seen += judge_wheels(record, machine, findings)
    for machine in FLEET:
        seen += judge_recovery(record, restraints, machine, findings)
    for machine, answers in record.answers.items():
        for answer in answers:
            if machine not in FLEET or ROBOTS[machine].site not in SERVERS[answer.server].sites:
                findings.add("sites: a server saw another site's frame", f"{machine}: {answer}")
    if seen["batched"] < 20:
        findings.add("batches: too few drove to judge them", str(seen["batched"]))
    seen += judge_restraints(record, restraints, findings) + judge_routes(record, findings)
    judge_lists(record, findings)
    seen += judge_status(record, restraints, findings) + judge_archive(record, findings)
    judge_crashes(record, findings)
    seen["faults"] = len(record.of("fault"))
    return "  ".join(f"{name} {count}" for name, count in seen.items()), findings


if __name__ == "__main__":
    summary, found = judge_history(Record(Path(sys.argv[1])))
    print(summary, *found.lines(), sep="\n")
    sys.exit(bool(found.counts))
