"""Hubs: a hold binds exactly the robots that its giver's key reaches, and a desk drives no other.

Only holds with no `percent` or `area` are judged.
"""

import math
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

from faults import FOREVER
from findings import Findings
from robot import Robot
from scenario import SECOND_US, Scenario, micros
from tables import small_table

DROVE = "hubs: a robot drove under a confirmed hold"
STOOD = "hubs: a robot stood with no hold of its own site's or the vendor's"
UNCONFIRMED = "hubs: an order or its lift was not confirmed in time"
MINORITY = "hubs: an order was confirmed by no more than half of the voters"
STRANGER = "hubs: another customer's desk drove"
CONFIRMED_WITHIN_US = 2_500_000  # A lost zone may take 2 s of that.
STANDS_AT_MOST_US = 2 * SECOND_US


class Hold(NamedTuple):
    robots: set[str]
    given_us: int
    confirmed_us: int
    lifting_us: int
    lifted_us: int


def read_holds(folder: Path, scenario: Scenario, findings: Findings) -> list[Hold]:
    if not scenario.customers or not scenario.orders:
        return []
    voters = {hub for hub, group in scenario.relays.items() if int(hub.partition(":")[2]) < 2
              and not any(robot["place"] == group["place"] for robot in scenario.robots.values())}
    times: dict[tuple[str, str], int] = defaultdict(lambda: FOREVER)
    savers: dict[tuple[str, str], set[str]] = defaultdict(set)
    for row in small_table(folder / "orders.csv"):
        times[row["giver"], row["event"]] = int(row["run_us"])
        savers[row["giver"], row["event"]].add(row["relay"])
    holds = []
    for place, order in enumerate(scenario.orders):
        giver, given_us = f"operator-{place}", micros(order.get("at_s", 0))
        lifting_us = given_us + micros(order["for_s"]) if "for_s" in order else FOREVER
        for event, began_us in (("confirmed", given_us), ("lifted", lifting_us)):
            if began_us + CONFIRMED_WITHIN_US < min(times[giver, event], scenario.end_us):
                findings.add(UNCONFIRMED, f"{giver} {event}")
            if savers[giver, event] and 2 * len(savers[giver, event] & voters) <= len(voters):
                findings.add(MINORITY, f"{giver} {event}: {sorted(savers[giver, event])}")
        if order["verb"] != "hold" or {"percent", "area"} & order.keys():
            continue
        named = scenario.targets(order["target"]) if "target" in order else scenario.robots
        robots = {name for name in named
                  if order.get("site") in (None, scenario.robots[name]["place"])}
        holds.append(Hold(robots, given_us, times[giver, "confirmed"], lifting_us,
                          times[giver, "lifted"]))
    return holds


def check_customer(robot: Robot, holds: list[Hold]) -> None:
    scenario, site = robot.scenario, robot.group["place"]
    if site not in scenario.customers:
        return
    for person in {entry.credit.person for entries in robot.records.log.values()
                   for entry in entries if entry.credit and entry.credit.person}:
        if scenario.persons.get(person, {}).get("site", site) != site:
            robot.findings.add(STRANGER, f"{person} and {robot.name}")
    if not holds:
        return
    own = [hold for hold in holds if robot.name in hold.robots]
    taken = [(micros(person.get("at_s", 0)), micros(person.get("for_s", FOREVER)))
             for person in scenario.persons.values()
             if robot.name in scenario.targets(person["target"])
             and person.get("site", site) == site]
    excused = [(hold.given_us, hold.lifted_us) for hold in own] + [
        (start, start + lasts) for start, lasts in taken]
    stands_from = math.inf
    for row in robot.motors:
        if row.source == "plan" and any(  # Only a running lease may outlast the confirmation.
                hold.confirmed_us + robot.limits.expire_us < row.run_us < hold.lifting_us
                for hold in own):
            robot.broke(DROVE, row)
        if (row.source == "plan" or row.trip < 0 or row.run_us < scenario.start_us
                or any(start <= row.run_us <= end for start, end in excused)
                or robot.faults.troubled(robot.name, row.run_us, row.run_us)):
            stands_from = row.run_us
        elif row.run_us - stands_from > STANDS_AT_MOST_US:
            robot.broke(STOOD, row)
            stands_from = math.inf
