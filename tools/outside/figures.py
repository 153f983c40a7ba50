"""Works out the report's figures from their definitions, and compares them with Leash's own."""

import bisect
import math
from collections import Counter
from dataclasses import dataclass, field
from itertools import pairwise
from typing import Any

from beat import Missed
from faults import ENDINGS, FOREVER, Faults
from findings import Findings
from media import crossed_kb
from robot import PROMPT_US, Robot
from scenario import SECOND_US, TICK_US, Scenario, micros
from tables import NONE, Motor

CALM_US = 2 * SECOND_US
ARRIVED_M = 0.5
JOLT = 3 / 50  # In m/s a tick.
REQUIRED = ("metres", "metres_per_server_s", "trips_per_hour", "stops_per_100m", "fresh_share",
            "wait_p99_s", "wait_max_s", "jolts_per_m", "unleased_share")


@dataclass
class Tally:
    """One robot's part in the figures."""

    group: str
    missed: Missed
    crossed_kb: Counter[tuple[str, str]]
    sums: Counter[str] = field(default_factory=Counter)
    metres: float = 0.0
    wait_us: int = 0
    unseen_us: int = 0  # Time with no rows, somewhere in which a trip began.
    oldest_start_us: int = 0
    oldest_end_us: int = 0
    top_speed: float = 0.0
    turned_m: float = 0.0
    unleased_m: float = 0.0
    back_us: dict[int, int] = field(default_factory=dict)  # By the start of the calm.
    moved_us: dict[tuple[str, int], int] = field(default_factory=dict)  # By its relay's fault.


def tally(robot: Robot, missed: Missed, unconfirmed: int) -> Tally:
    result = Tally(robot.group["name"], missed, crossed_kb(robot))
    start, end = robot.scenario.start_us, robot.scenario.end_us
    trips = sum(row.trip not in (NONE, following.trip) and start <= row.run_us < end
                for row, following in pairwise(robot.records.motors))
    wanting = fresh = stops = jolts = wanting_us = 0
    jolting = False
    wait_from, wait_goal, planned_trip = 0, 0.0, NONE
    last = old_plan = None
    for row in robot.records.motors:
        if row.run_us >= end:
            break
        measured = row.run_us >= start
        if last is None:  # The first trip begins when the robot is switched on.
            last = row._replace(run_us=micros(robot.group["start_at_s"]))
            wait_from, wait_goal = last.run_us, row.to_goal_m
        if last.trip != NONE and measured:
            wanting_us += row.run_us - max(last.run_us, start)
            # A base that brakes alone can reach the goal long before the robot's next row.
            until = last.run_us if last.to_goal_m < ARRIVED_M else row.run_us
            result.wait_us = max(result.wait_us, until - max(wait_from, start))
            if row.trip == last.trip:
                result.metres += last.to_goal_m - row.to_goal_m
        elif row.trip != NONE and measured and row.run_us - last.run_us > 2 * TICK_US:
            result.unseen_us += row.run_us - last.run_us
        jolted, jolting = jolting, row.trip != NONE and _jolts(robot, last, row)
        if row.trip != NONE:
            if row.trip != last.trip or row.to_goal_m <= wait_goal - 1:
                wait_from, wait_goal = row.run_us, row.to_goal_m
            if last.trip not in (NONE, row.trip):  # The trip began a dwell after the last row.
                soonest, wait_from = (min(row.run_us, last.run_us + micros(dwell_s))
                                      for dwell_s in robot.group["dwell_s"])
                result.unseen_us += (wait_from - soonest) * (wait_from - soonest > 2 * TICK_US)
            if row.trip != last.trip:  # The last trip's plan may drive this one's first rows.
                old_plan = last.boot, last.frame
            if (row.source == "plan" and (row.boot, row.frame) != old_plan) or (
                    robot.group["chain"] and last.trip not in (NONE, row.trip)):
                planned_trip = row.trip
            if measured:
                wanting += 1
                fresh += row.source == "plan"
                jolts += jolting and not jolted
                result.turned_m += abs(row.v) / 50
                result.unleased_m += abs(row.v) / 50 * (row.source != "plan")
                if (last.v or last.w) and not (row.v or row.w):
                    stops += row.source in ("brake", "stop") and row.trip == planned_trip
        last = row
    if last and last.trip == NONE:
        result.unseen_us += max(0, end - last.run_us - 2 * TICK_US)
    elif last:
        wanting_us += end - max(last.run_us, start)
        result.wait_us = max(result.wait_us, end - max(wait_from, start))

    result.sums.update(
        wanting=wanting, fresh=fresh, trips=trips, stops=stops, wanting_us=wanting_us,
        plans=len(robot.leases), commands=sum(map(len, robot.boots.values())),
        unconfirmed=unconfirmed, jolts=jolts, needless_fallbacks=robot.needless_fallbacks,
        measured_plans=sum(start <= lease.rows[0].run_us < end for lease in robot.leases))
    result.top_speed = max((abs(row.v) for row in robot.motors), default=0.0)
    for lease in robot.leases:
        if lease.capture_us is not None:
            start_age = lease.rows[0].came_us - lease.capture_us
            end_age = robot.tick_start(lease.rows[-1]) + TICK_US - lease.capture_us
            if robot.limits.only_times_out:
                end_age = lease.rows[-1].t_us + robot.limits.timeout_us - lease.capture_us
            result.oldest_start_us = max(result.oldest_start_us, start_age)
            result.oldest_end_us = max(result.oldest_end_us, end_age)
    _time_recoveries(robot, result)
    _time_takeovers(robot, result)
    return result


def _jolts(robot: Robot, last: Motor, row: Motor) -> bool:
    if robot.limits.keeper and last.wheels and row.wheels:
        return last.source != "plan" and abs(last.wheels[0]) - abs(row.wheels[0]) > JOLT + 1e-9
    return row.source != "plan" and abs(last.v) - abs(row.v) > JOLT + 1e-9


def _time_recoveries(robot: Robot, result: Tally) -> None:
    """After each fault: the time to a new plan, for a robot that wants one and loses its lease."""
    for start, end in robot.faults.calms(robot.scenario.end_us):
        if end - start < CALM_US or any(
                span.start <= start < span.end for span in robot.faults.spans.get(robot.name, [])):
            continue
        first = bisect.bisect_left(robot.motors, start, key=lambda row: row.run_us)
        if first == len(robot.motors) or robot.group["start_at_s"] * SECOND_US > start:
            continue
        stalled = False
        for place in range(first, len(robot.motors)):
            row, last = robot.motors[place], robot.motors[place - 1]
            if row.trip == NONE or row.trip != robot.motors[first].trip:
                break
            stalled = stalled or row.source != "plan" or last.source != "plan"
            if (row.source == "plan" and row.frame != last.frame) or row.run_us >= end - TICK_US:
                result.back_us[start] = row.run_us - start if stalled else 0
                break


def _time_takeovers(robot: Robot, result: Tally) -> None:
    """After each fault of the robot's relay: the time to another's plan, or to the fault's end."""
    starts = [(lease.rows[0].run_us, entry.credit.relay) for lease in robot.leases
              for entry in robot.records.log.get((lease.rows[0].boot, lease.rows[0].tick), [])[:1]
              if entry.credit]
    for relay in robot.scenario.relays:
        for span in robot.faults.during(relay, (*ENDINGS, "pause", "cut"), 0, FOREVER):
            at = bisect.bisect(starts, (span.start, ""))
            cut_from = span.fault.get("from", "")
            partly = cut_from == "relays" or ":" in cut_from  # It may well steer on.
            if at and starts[at - 1][1] == relay and not partly:
                result.moved_us[relay, span.start] = min(span.end, next(
                    (run_us for run_us, other in starts[at:] if other != relay),
                    robot.scenario.end_us)) - span.start


def _ride(tallies: list[Tally]) -> dict[str, float]:
    """The figures that the fleet and each place have alike."""
    sums = sum((each.sums for each in tallies), Counter[str]())
    metres = sum(each.metres for each in tallies)
    return {"metres": metres,
            "stops_per_100m": 100 * sums["stops"] / metres if metres > 0 else 0,
            "jolts_per_m": sums["jolts"] / metres if metres > 0 else 0,
            "fresh_share": sums["fresh"] / max(1, sums["wanting"]),
            "wait_max_s": max((each.wait_us for each in tallies), default=0) / SECOND_US}


def fleet_figures(tallies: list[Tally], scenario: Scenario, faults: Faults) -> dict[str, float]:
    sums = sum((each.sums for each in tallies), Counter[str]())
    metres = sum(each.metres for each in tallies)
    waits = sorted(each.wait_us / SECOND_US for each in tallies)
    figures: dict[str, float] = _ride(tallies) | {
        "metres_per_server_s": metres / (scenario.slots * scenario.duration_s or math.inf),
        "trips_per_hour": sums["trips"] * 3600 / scenario.duration_s,
        "unleased_share": sum(each.unleased_m for each in tallies) / (
            sum(each.turned_m for each in tallies) or math.inf),
        "wait_p99_s": _rank(waits, 0.99),
        "promises.ordered.plans": sums["plans"],
        "promises.logged.commands": sums["commands"],
        "promises.bounded.top_speed": max((each.top_speed for each in tallies), default=0),
        "promises.fresh.oldest_at_start_ms": max(
            (each.oldest_start_us for each in tallies), default=0) / 1000,
        "promises.fresh.oldest_at_end_ms": max(
            (each.oldest_end_us for each in tallies), default=0) / 1000,
        "unseen_s": sum(each.unseen_us for each in tallies) / SECOND_US,
        "unseen_max_s": max((each.unseen_us for each in tallies), default=0) / SECOND_US,
        "unconfirmed": sums["unconfirmed"],
        "measured_plans": sums["measured_plans"],
        "missed_at_least": sum(each.missed.at_least for each in tallies),
        "missed_at_most": sum(each.missed.at_most for each in tallies),
        "latest_tick_ms": max((each.missed.latest_us for each in tallies), default=0) / 1000,
        "needless_fallbacks": sums["needless_fallbacks"],
        "robots_never_driven": sum(each.sums["plans"] == 0 for each in tallies),
    }
    for group in {each.group for each in tallies}:
        members = [each for each in tallies if each.group == group]
        figures[f"groups.{group}.metres"] = sum(each.metres for each in members)
        figures[f"groups.{group}.wait_max_s"] = max(each.wait_us for each in members) / SECOND_US
        figures[f"groups.{group}.wanting_s"] = sum(
            each.sums["wanting_us"] for each in members) / SECOND_US
    places = {group["name"]: group["place"] for group in scenario.robots.values()}
    for place in scenario.places.keys() & places.values():
        ride = _ride([each for each in tallies if places[each.group] == place])
        figures |= {f"places.{place}.{name}": value for name, value in ride.items()}
    backs = [sorted(each.back_us[start] / SECOND_US for each in tallies if start in each.back_us)
             for start, _ in faults.calms(scenario.end_us)]
    for name, share in (("first_back_s", 0), ("half_back_s", 0.5), ("all_back_s", 1)):
        figures[name] = max((_rank(times, share) for times in backs), default=0)
    moves = [sorted(each.moved_us[fault] / SECOND_US for each in tallies if fault in each.moved_us)
             for fault in {fault for each in tallies for fault in each.moved_us}]
    figures["steering_struck"] = len(moves)
    for name, share in (("half_moved_s", 0.5), ("all_moved_s", 1)):
        figures[name] = max((_rank(times, share) for times in moves), default=0)
    return figures


def _rank(ordered: list[float], share: float) -> float:
    return ordered[max(0, math.ceil(share * len(ordered)) - 1)] if ordered else 0


def check_expected(figures: dict[str, float], scenario: Scenario, findings: Findings) -> None:
    # A fleet that stands still keeps every promise, so it must move unless its scenario says not.
    says = any(name == "promises.ordered.plans" for name, _, _ in scenario.expected)
    for name, sign, bound in scenario.expected + ([] if says else [
            ("promises.ordered.plans", ">=", 1)]):
        if not (figures[name] <= bound if sign == "<=" else figures[name] >= bound):
            findings.add(f"expected: {name}", f"{figures[name]:.4g} is not {sign} {bound:g}")


def _slacks(figures: dict[str, float], scenario: Scenario, place: str | None) -> dict[str, float]:
    figures = figures | {name.rpartition(".")[2]: value for name, value in figures.items()
                         if name.startswith(f"places.{place}.")}
    robots = sum(place in (None, group["place"]) for group in scenario.robots.values())
    # A row is a tick wide, so each robot's trips may be cut a tick apart at each of their ends.
    cuts = 2 * (robots + figures["trips_per_hour"] * scenario.duration_s / 3600)
    limits = [scenario.fleet_limits, *scenario.limits.values()]
    slack_m = cuts * max(each.axes[0].top for each in limits) / 50
    # The base's first row of its own comes three ticks after the last command.
    slack_s = 0.061 + figures["unseen_max_s"]
    slacks = {
        "metres": slack_m, "wanting_s": cuts / 50 + figures["unseen_s"],
        "wait_p99_s": slack_s, "wait_max_s": slack_s,
        "metres_per_server_s": slack_m / (scenario.slots * scenario.duration_s or math.inf),
        "fresh_share": 1e-3, "oldest_at_start_ms": 1e-3,
        # The report also counts the further tick for which a command stays valid.
        "oldest_at_end_ms": (TICK_US + PROMPT_US + max(each.lag_us for each in limits)) / 1000,
        **{name: figures[name] * slack_m / max(figures["metres"], 1e-9)
           for name in ("stops_per_100m", "jolts_per_m")}}
    # A robot's last row may fall on either side of the end. The tables do not say when a task that
    # is kept until done ended, and so not whether a trip's first stop is its own.
    one_per_m = 1 / max(figures["metres"], 1e-9)
    slacks["jolts_per_m"] += robots * one_per_m
    if any(group["until_done"] for group in scenario.robots.values()):
        slacks["stops_per_100m"] += 100 * cuts / 2 * one_per_m
    return slacks


def check_report(report: dict[str, Any], figures: dict[str, float], scenario: Scenario,
                 findings: Findings) -> None:
    def differs(name: str, theirs: object, ours: object) -> None:
        findings.add(f"report: {name}", f"Leash says {theirs}, the tables {ours}")

    limits = [scenario.fleet_limits, *scenario.limits.values()]
    slacks = {place: _slacks(figures, scenario, place) for place in (None, *scenario.places)}
    for name, ours in figures.items():
        theirs: Any = report
        for key in name.split("."):
            theirs = theirs.get(key) if isinstance(theirs, dict) else None
        if theirs is None and name not in REQUIRED and "." not in name:
            continue
        slack = slacks[name.split(".")[1] if name.startswith("places.") else None]
        if theirs is None or abs(theirs - ours) > slack.get(name.split(".")[-1], 0) + 1e-6:
            differs(name, theirs, ours)

    # That tick can only add to the age, and only as far as the expiry.
    theirs, ours = (report["promises"]["fresh"]["oldest_at_end_ms"],
                    figures["promises.fresh.oldest_at_end_ms"])
    expire_ms = max(each.expire_us for each in limits) / 1000
    if not ours - PROMPT_US / 1000 <= theirs <= max(ours, expire_ms):
        differs("oldest_at_end_ms", theirs, ours)

    least, most = figures["missed_at_least"], figures["missed_at_most"]
    if not least <= report["missed_ticks"] <= most:
        differs("missed_ticks", report["missed_ticks"], f"{least} to {most}")
    broken = sum(count for rule, count in findings.counts.items() if rule.startswith("P"))
    if bool(broken) != bool(report["broken_promises"]):
        differs("broken_promises", report["findings"][:3], broken)

    # The tables hold no times of work, so these can only be held to each other and to bounds.
    busy_s = report["pool_busy"] * scenario.slots * scenario.duration_s
    groups_s = sum(group["server_s"] for group in report["groups"].values())
    if not 0 <= report["pool_busy"] <= 1 + 1e-6 or abs(busy_s - groups_s) > 1e-3:
        differs("pool_busy", f"{busy_s} s", f"{groups_s} s in its groups")
    useful_s = busy_s * (1 - report["wasted_share"])
    accept_s = max(each.accept_us for each in limits) / SECOND_US
    most_s = (figures["measured_plans"] + 2 * scenario.slots) * accept_s
    if not 0 <= report["wasted_share"] <= 1 or useful_s > most_s:
        differs("wasted_share", f"{useful_s} s of useful work", f"at most {most_s} s")
