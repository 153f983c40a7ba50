#!/usr/bin/env python3
"""Checks Leash from outside, by its commands and exported tables alone. Exits with 1 on a finding.

  doctored  the judge catches wrong records
  commands  exit statuses, errors, repeatable simulations, and no process left behind
  sim       each scenario in scenarios/, simulated
  drawn     simulated fleets with odd values, drawn from --seed on
  mixed     the same, with batches, tasks, pins and limits of each group's own
  deployed  keys, relays, a server and the example robot, set up as docs/deploy.md says
  served    a failing fleet on a model that notes each call, over openpi and KServe
  batched   the same with batches, which the model sometimes stalls, drops, cuts short or reorders
  run       each scenario in scenarios/, as real processes
  drawn-run the first tenth of the drawn fleets, as real processes
  mixed-run likewise

Example: tools/outside/check.py sim run --only relay-faults
"""

import argparse
import shutil
import sys
from collections.abc import Callable, Iterable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from commands import check_commands
from deployed import check_deployed
from doctored import check_cases, check_doctored
from doctored_tasks import TASK_CASES
from draw import draw
from findings import Findings
from judge import judge
from program import Leash
from served import check_calls, served_fleet

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
SMALL = HERE / "scenarios/small.toml"
TASKS = HERE / "scenarios/tasks.toml"
PARTS = ("doctored", "commands", "sim", "drawn", "mixed", "deployed", "served", "batched", "run",
         "drawn-run", "mixed-run")
SHOWN = ("metres", "fresh_share", "wait_max_s", "all_back_s", "promises.logged.commands")

Result = tuple[str, Findings]


def play(leash: Leash, command: str, scratch: Path, jobs: int, scenario: Path,
         also: Callable[[Path, Path, Findings], None] | None = None) -> Result:
    """Runs and judges a scenario. Keeps its records only if something was found."""
    out = scratch / f"{command}-{scenario.stem}"
    status, said = leash(command, scenario, "--out", out)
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


def run_part(part: str, options: argparse.Namespace) -> Iterable[Result]:
    leash, scratch = Leash(options.leash.resolve()), options.out.resolve() / part
    shutil.rmtree(scratch, ignore_errors=True)
    scratch.mkdir(parents=True)
    scenarios = [path for path in sorted(HERE.glob("scenarios/*.toml"))
                 if not options.only or path.stem in options.only]
    if part == "doctored":
        for scenario in (SMALL, TASKS):
            out = scratch / scenario.stem
            leash.must("sim", scenario, "--out", out)
            leash.must("export", out, "--csv", out / "tables")
        yield part, check_doctored(SMALL, scratch / "small/tables", scratch / "small/report.json")
        yield "doctored tasks", check_cases(TASK_CASES, TASKS, scratch / "tasks/tables", "zoned:0")
    elif part == "commands":
        yield part, check_commands(leash, SMALL, scratch, real_time=not options.untimed)
    elif part == "deployed":
        yield part, check_deployed(options.leash.resolve().parent, ROOT / "examples/robot", scratch)
    elif part in ("served", "batched"):
        with served_fleet(scratch, options.seed, part == "batched") as scenario:
            yield play(leash, "run", scratch, options.jobs, scenario, check_calls)
    elif part == "run":
        with ProcessPoolExecutor(options.fleets) as pool:
            yield from pool.map(
                partial(play, leash, "run", scratch, options.jobs),
                (path for path in scenarios if "# only: sim" not in path.read_text()))
    else:
        command = "run" if part.endswith("-run") else "sim"
        if part != "sim":
            draws = options.draws // (10 if command == "run" else 1)
            seeds = range(options.seed, options.seed + draws)
            scenarios = [scratch / f"seed-{seed}.toml" for seed in seeds]
            for seed, path in zip(seeds, scenarios):
                path.write_text(draw(seed, part.startswith("mixed"), command == "sim"))
        with ProcessPoolExecutor(options.jobs) as pool:
            yield from pool.map(partial(play, leash, command, scratch, 1), scenarios)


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
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--fleets", type=int, default=1, help="how many `run` has at once")
    parser.add_argument("--untimed", action="store_true",
                        help="leave out the check of `commands` that needs a responsive machine")
    options = parser.parse_args()
    for name in set(options.parts) - set(PARTS):
        parser.error(f"{name} is not one of {', '.join(PARTS)}")
    for name in options.only:
        if not (HERE / f"scenarios/{name}.toml").exists():
            parser.error(f"there is no {name}.toml in {HERE / 'scenarios'}")
    passed = failed = 0
    for part in options.parts or PARTS:
        for title, findings in run_part(part, options):
            failed += bool(findings.counts)
            passed += not findings.counts
            if findings.counts or not part.startswith(("drawn", "mixed")):
                print("FAILED" if findings.counts else "ok    ", title)
            print("".join(f"    {line}\n" for line in findings.lines()), end="", flush=True)
    print(f"{passed} passed, {failed} failed")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
