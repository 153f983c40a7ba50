#!/usr/bin/env python3
"""Judges one run from its exported tables and its scenario. Exits with 1 on any finding.

Example: tools/outside/judge.py fleet.toml tables --report out/report.json
"""

import argparse
import json
import multiprocessing
import sys
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import motion
from beat import check_beat
from credit import check_log
from customers import Hold, check_customer, read_holds
from faults import Faults
from figures import Tally, check_expected, check_report, fleet_figures, tally
from findings import Findings
from media import check_media
from persons import check_drivers
from robot import Robot
from scenario import Scenario, micros
from steering import check_steering
from tables import Tables
from timing import check_envelope, check_timing
from wheels import check_wheels

# Workers inherit these by fork, which spares copying the tables to them.
_run: tuple[Tables, Scenario, Faults, list[Hold], bool]


def _judge_robot(name: str) -> tuple[Findings, Tally | None]:
    tables, scenario, faults, holds, simulated = _run
    try:
        robot = Robot(name, tables.records(name), scenario, faults, simulated)
    except ValueError as error:
        findings = Findings()
        findings.add("form: bad row", f"{name}: {error}")
        return findings, None
    motion.check_fresh(robot)
    motion.check_order(robot)
    motion.check_stops_and_bounds(robot)
    motion.check_renewals(robot)
    motion.check_instructions(robot)
    check_envelope(robot)
    check_wheels(robot)
    check_steering(robot)
    check_drivers(robot)
    check_customer(robot, holds)
    if simulated:
        check_timing(robot)
    return robot.findings, tally(robot, check_beat(robot), check_log(robot))


def judge(scenario_path: Path, folder: Path, report: Path | None = None,
          jobs: int = 1, power_cuts: Sequence[tuple[float, float]] = (),
          simulated: bool = False) -> tuple[Findings, dict[str, float]]:
    global _run
    findings = Findings()
    scenario = Scenario(scenario_path)
    tables, faults = Tables(folder, findings), Faults(folder, scenario, findings)
    faults.power_cuts = [(micros(start), micros(end)) for start, end in power_cuts]
    for stranger in tables.robots() - scenario.robots.keys():
        findings.add("form: no such robot", stranger)
    _run = (tables, scenario, faults, read_holds(folder, scenario, findings), simulated)
    if jobs > 1:
        with multiprocessing.get_context("fork").Pool(jobs) as pool:
            results = pool.map(_judge_robot, scenario.robots)
    else:
        results = [_judge_robot(name) for name in scenario.robots]
    for found, _ in results:
        findings.merge(found)
    figures = fleet_figures([each for _, each in results if each], scenario, faults)
    check_expected(figures, scenario, findings)
    if report:
        reported = json.loads(report.read_text())
        check_report(reported, figures, scenario, findings)
        crossed = sum((each.crossed_kb for _, each in results if each), Counter[tuple[str, str]]())
        check_media(reported, crossed, scenario, findings)
    return findings, figures


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("tables", type=Path, help="the folder that `leash export` wrote")
    parser.add_argument("--report", type=Path, help="a report.json to compare with")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--power-cut", nargs=2, type=float, action="append", default=[],
                        metavar=("FROM_S", "TO_S"), help="a whole machine lost power in this span")
    parser.add_argument("--simulated", action="store_true",
                        help="no host delayed a tick, so judge when each ran")
    options = parser.parse_args()
    findings, figures = judge(options.scenario, options.tables, options.report, options.jobs,
                              options.power_cut, options.simulated)
    for name, value in figures.items():
        print(f"{name:40} {value:.7g}")
    print("\n".join(findings.lines()) or "No findings.")
    return 1 if findings.counts else 0


if __name__ == "__main__":
    sys.exit(main())
