#!/usr/bin/env python3
"""Checks Leash from outside, by its commands and exported tables alone. Exits with 1 on a finding.

In simulation:
  doctored  the judge catches wrong records
  commands  exit statuses, errors, repeatable simulations, and no process left behind
  released  the logs and keyrings of earlier releases
  sim       each scenario in scenarios/
  drawn     fleets with odd values, drawn from --seed on
  mixed     the same, with batches, tasks, pins and limits of each group's own
  stalled   drawn robots on every kind of base, which stall, freeze and lose power all the time
  placed    drawn sites with radios, lines and a far pool, each of which fails
  pooled    mixed and placed fleets on pods, whose GPUs fail one by one
  tenth     bench/region.py's 1,000 robots at 12 sites, which lose a zone, a line, relays and cells

As real processes, each fleet on cores of its own:
  run       each scenario in scenarios/. The three named everyday have 400 robots and 200 servers
  tenth-run the region's tenth, on 24 cores
  deployed  keys, relays, a server and the example robot, set up as docs/deploy.md says
  upgrade   the same site of an --older release, upgraded node by node
  field     robots on the library, judged by what their bases receive, while nodes fail
  orders    the same, under limits, holds, a runaway base, restarts and a held-up thread
  python    the same, on the Python module, with an interpreter that is often busy
  models    the same, on models that spoil their batches, reload, or keep history
  loads     the same, on models that name their load, and begin to mix up batches after their proof
  history   two sites, with keepers, ROS, VDA 5050, batches, two radios and an archive, under
            random orders and faults
  estate    three zones of hubs and pods, with customers, desks and revocations, likewise
  bucket    that estate, with recordings, and an archive whose disk and object store fail
  served    a failing fleet on a model that notes each call, over openpi and KServe
  batched   the same with batches, which the model sometimes stalls, drops, cuts short or reorders
  drawn-run the first tenth of the drawn fleets
  mixed-run, stalled-run, placed-run, pooled-run   likewise

Example: tools/outside/check.py sim run --only relay-faults
"""

import argparse
import shutil
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from bucket import check_bucket
from commands import check_commands
from cores import Job, Result, cores_for, run_jobs
from deployed import check_deployed, check_upgrade
from doctored import check_cases, check_doctored
from doctored_bases import check_doctored_bases
from doctored_tasks import TASK_CASES
from draw import draw, tenth
from estate import check_estate
from field import FLEETS, check_field
from doctored_hubs import HUB_CASES
from doctored_joins import JOIN_CASES
from doctored_persons import PERSON_CASES
from doctored_ramps import RAMP_CASES
from doctored_sites import SITE_CASES
from doctored_timeouts import TIMEOUT_CASES
from findings import Findings
from history import check_history
from judge import judge
from program import Leash
from released import check_released
from scenario import SECOND_US, Scenario
from served import check_calls, check_doctored_calls, served_fleet

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
SMALL = HERE / "scenarios/small.toml"
# The cases for other scenarios, and the robot whose records they spoil.
DOCTORED = {HERE / "scenarios/tasks.toml": (TASK_CASES, "zoned:0"),
            HERE / "scenarios/hubs.toml": (HUB_CASES, "tugs:1"),
            HERE / "scenarios/joins.toml": (JOIN_CASES, "pickers:0"),
            HERE / "scenarios/persons.toml": (PERSON_CASES, "pickers:7"),
            HERE / "scenarios/ramps.toml": (RAMP_CASES, "kept:0"),
            HERE / "scenarios/sites.toml": (SITE_CASES, "runners:0"),
            HERE / "scenarios/timeouts.toml": (TIMEOUT_CASES, "fifty:4")}
DRAWN = ("drawn", "mixed", "stalled", "placed", "pooled")
SIMULATED = ("doctored", "commands", "released", "sim", "tenth", *DRAWN)
REAL = ("run", "tenth-run", "deployed", "upgrade", "field", "orders", "python", "models", "loads",
        "served", "batched", "history", "estate", "bucket",
        *(f"{kind}-run" for kind in DRAWN))
HISTORIES = dict(history=check_history, estate=check_estate, bucket=check_bucket)
UPGRADE = ("gpu-1", "relay-a", "relay-b", "robot")
SHOWN = ("metres", "fresh_share", "wait_max_s", "all_back_s", "all_moved_s",
         "promises.logged.commands")


def play(leash: Leash, command: str, scratch: Path, jobs: int, scenario: Path,
         also: Callable[[Path, Path, Findings], None] | None = None) -> Result:
    """Runs and judges a scenario. Keeps its records only if something was found."""
    out = scratch / f"{command}-{scenario.stem}"
    status, said = leash(command, scenario, "--out", out,
                         *["--twins", "none"] * (command == "sim"))
    findings, summary = Findings(), ""
    if (out / "report.json").exists() and leash("export", out, "--csv", out / "tables")[0] == 0:
        findings, figures = judge(scenario, out / "tables", out / "report.json", jobs,
                                  simulated=command == "sim")
        if also:
            also(scenario, out, findings)
        summary = "  ".join(f"{name.split('.')[-1]} {figures[name]:.4g}" for name in SHOWN)
    if status != 0 or not summary:
        findings.add("exit status", f"{status}: {said[-600:]}")
    if not findings.counts:
        shutil.rmtree(out)
    return f"{out.name:24} {summary}", findings


def play_served(leash: Leash, scratch: Path, seed: int) -> Result:
    with served_fleet(scratch, seed, scratch.name == "batched") as scenario:
        return play(leash, "run", scratch, 2, scenario, check_calls)


def play_doctored(leash: Leash, scratch: Path, scenario: Path) -> Result:
    out = scratch / scenario.stem
    leash.must("sim", scenario, "--out", out, "--twins", "none")
    leash.must("export", out, "--csv", out / "tables")
    if scenario == SMALL:
        return "doctored small", check_doctored(SMALL, out / "tables", out / "report.json")
    cases, robot = DOCTORED[scenario]
    return f"doctored {scenario.stem}", check_cases(cases, scenario, out / "tables", robot)


def titled(title: str, check: Callable[..., Findings], *arguments: object) -> Result:
    return title, check(*arguments)


def jobs_of(part: str, options: argparse.Namespace) -> list[Job]:
    leash, scratch = Leash(options.leash.resolve()), options.out.resolve() / part
    release = leash.path.parent.parent if leash.path.parent.name == "bin" else leash.path.parent
    shutil.rmtree(scratch, ignore_errors=True)
    scratch.mkdir(parents=True)
    if part == "doctored":
        return [*(Job(part, partial(play_doctored, leash, scratch, path), 1, 60)
                  for path in (SMALL, *DOCTORED) if not options.only or path.stem in options.only),
                Job(part, partial(titled, "doctored bases", check_doctored_bases)),
                Job(part, partial(titled, "doctored calls", check_doctored_calls))]
    if part == "commands":
        return [Job(part, partial(titled, part, check_commands, leash, SMALL, scratch,
                                  not options.untimed), 2, 60)]
    if part == "released":
        return [Job(part, partial(titled, part, check_released, leash, ROOT / "tests", scratch))]
    if part == "deployed":
        return [Job(part, partial(titled, part, check_deployed, release, scratch), 2, 60)]
    if part == "upgrade":
        return [Job(part, partial(titled, f"upgrade from {order[0]} on", check_upgrade,
                                  options.older, release, scratch / order[0], order), 2, 60)
                for order in (UPGRADE, UPGRADE[::-1]) if options.older]
    if part in FLEETS:
        return [Job(part, partial(check_field, part, release, scratch, options.seed), 4, 60)]
    if part in HISTORIES:
        return [Job(part, partial(HISTORIES[part], release, scratch / str(seed), seed), 2, 200)
                for seed in range(options.seed, options.seed + max(1, options.draws // 50))]
    if part in ("served", "batched"):
        return [Job(part, partial(play_served, leash, scratch, options.seed), 6, 60)]

    command = "run" if part in REAL else "sim"
    if part.startswith("tenth"):
        path = scratch / "tenth.toml"
        path.write_text(tenth(options.seed))
        cores = 24 if command == "run" else 8
        return [Job(part, partial(play, leash, command, scratch, cores, path), cores, 120)]
    if part == command:
        scenarios = [path for path in sorted(HERE.glob("scenarios/*.toml"))
                     if (not options.only or path.stem in options.only)
                     and not (command == "run" and "# only: sim" in path.read_text())]
    else:
        seeds = range(options.seed, options.seed + options.draws // (10 if command == "run" else 1))
        scenarios = [scratch / f"{part.partition('-')[0]}-{seed}.toml" for seed in seeds]
        for seed, path in zip(seeds, scenarios):
            path.write_text(draw(part.partition("-")[0], seed, command == "sim"))
    jobs = []
    for path in scenarios:
        fleet = Scenario(path)
        cores = cores_for(fleet, command == "run")
        jobs.append(Job(part, partial(play, leash, command, scratch, cores, path), cores,
                        fleet.end_us / SECOND_US))
    return jobs


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("parts", nargs="*", metavar="PART", help="by default, all")
    parser.add_argument("--leash", type=Path, default=ROOT / "build/leash")
    parser.add_argument("--out", type=Path, default=ROOT / "out/outside",
                        help="each part replaces its own folder in this one")
    parser.add_argument("--only", nargs="+", metavar="SCENARIO", default=[])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--draws", type=int, default=200)
    parser.add_argument("--jobs", type=int, help="how many cores to use; by default, all")
    parser.add_argument("--older", type=Path, metavar="FOLDER",
                        help="an earlier release's build folder, or where it is installed")
    parser.add_argument("--untimed", action="store_true",
                        help="leave out the check of `commands` that needs a responsive machine")
    options = parser.parse_args()
    for name in set(options.parts) - set(SIMULATED + REAL):
        parser.error(f"{name} is not one of {', '.join(SIMULATED + REAL)}")
    for name in options.only:
        if not (HERE / f"scenarios/{name}.toml").exists():
            parser.error(f"there is no {name}.toml in {HERE / 'scenarios'}")
    if "upgrade" in options.parts and not options.older:
        parser.error("upgrade needs --older")
    passed = failed = 0
    began = time.monotonic()
    for parts in (SIMULATED, REAL):
        jobs = [job for part in parts if part in (options.parts or parts)
                for job in jobs_of(part, options)]
        for job, (title, findings) in run_jobs(jobs, options.jobs, pinned=parts is REAL):
            failed += bool(findings.counts)
            passed += not findings.counts
            if findings.counts or not job.part.startswith(DRAWN):
                print("FAILED" if findings.counts else "ok    ", title)
            print("".join(f"    {line}\n" for line in findings.lines()), end="", flush=True)
    print(f"{passed} passed, {failed} failed, in {time.monotonic() - began:.0f} s")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
