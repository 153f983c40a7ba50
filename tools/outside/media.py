"""Radios and places: a plan came by a way that was open to it, and no sooner than that allows."""

from collections import Counter
from itertools import pairwise
from typing import Any

from findings import Findings
from robot import Robot, on_run_clock
from scenario import SECOND_US, Scenario
from tables import Credit, Motor

OTHER_SITE = "sites: another site's relay steered"
UNSHARED = "sites: a server that is not shared planned for another site"
NO_WAY = "P5: credited to a way that was shut"
TOO_SOON = "P5: a plan started sooner than its way allows"


def check_way(robot: Robot, first: Motor, capture_us: int, credit: Credit) -> None:
    scenario, group = robot.scenario, robot.group
    if credit.relay not in scenario.relays or credit.server not in scenario.servers:
        return  # credit.py names that.
    start, end = on_run_clock(capture_us, first), first.sent_us
    if robot.cells and all(robot.faults.throughout(cell, ("radio_down",), start, end)
                           for cell in robot.cells):
        robot.broke(NO_WAY, first, "every cell was down")
    home, site, pool = (each["place"] for each in (
        group, scenario.relays[credit.relay], scenario.servers[credit.server]))
    if site != home and (
            scenario.places[home]["relays"] or not scenario.places[site]["shares_servers"] and any(
                server["place"] == site for server in scenario.servers.values())):
        robot.broke(OTHER_SITE, first, credit.relay)
    if pool != home and not scenario.places[pool]["shares_servers"]:
        robot.broke(UNSHARED, first, credit.server)
    least_ms = group["camera_ms"] + group["sync_ms"]
    for ends in map(frozenset[str], pairwise((home, site, pool))):
        if len(ends) == 1:
            continue
        if ends not in scenario.paths or any(
                robot.faults.throughout(place, ("line_down",), start, end) for place in ends):
            robot.broke(NO_WAY, first, " to ".join(sorted(ends)))
            continue
        least_ms += scenario.paths[ends].get("round_trip_ms", 0)
        if end - start < least_ms * 1000:
            robot.broke(TOO_SOON, first, f"{end - start} us")


def crossed_kb(robot: Robot) -> Counter[tuple[str, str]]:
    """The least that the robot's answered frames put on each place's line, out and in."""
    scenario, crossed = robot.scenario, Counter[tuple[str, str]]()
    for boot, frame, server in robot.records.answers if scenario.places else ():
        home, pool = robot.group["place"], scenario.servers.get(server, robot.group)["place"]
        if pool != home and boot in robot.boots and scenario.start_us < on_run_clock(
                robot.records.captures.get((boot, frame), 0),
                robot.boots[boot][0]) < scenario.end_us - SECOND_US:
            crossed[home, "out"] += robot.group["frame_kb"]
            crossed[pool, "in"] += robot.group["frame_kb"]
    return crossed


def check_media(report: dict[str, Any], crossed: Counter[tuple[str, str]], scenario: Scenario,
                findings: Findings) -> None:
    """The tables hold no packets, so the report's lines and cells can only be held to bounds."""
    for (place, way), kb in crossed.items():
        theirs, least = report["lines"][place][way]["mbit_s"], kb * 8 / 1000 / scenario.duration_s
        most = scenario.places[place]["line_mbit_s"] or theirs
        if not least <= theirs <= 1.01 * most:
            findings.add("report: lines", f"{place} {way}: {theirs}, not {least:.4g} to {most:.4g}")
    for name, radio in {radio["name"]: radio for radio in scenario.cells.values()}.items():
        cells = report["radios"][name]
        if len(cells) != radio["cells"] or not all(
                0 <= cell[part] <= cell["air_share"] <= 1.001
                for cell in cells for part in ("marked_share", "collided_share")):
            findings.add("report: radios", f"{name}: {cells[:2]}")
    for caveat in report.get("caveats", []):
        findings.add("the run was not what its scenario says", str(caveat))
