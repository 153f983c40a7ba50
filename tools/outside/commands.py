"""What the commands promise: exit statuses, errors, repeatable runs, and no process left."""

import contextlib
import os
import re
import shutil
import signal
from pathlib import Path

from findings import Findings
from judge import judge
from program import Leash, comes_true, descendants, living, started

FLEET = "robots = [{ count = 3 }]\nservers = [{ count = 2, slots = 4 }]\nrelays = { count = 2 }\n"
FAULT = "[[faults]]\nat_s = 1\n"

# The last line of each is wrong, and the error must name this key.
BAD_SCENARIOS = [
    ("durration_s = 5", "durration_s"),
    ("duration_s = 0", "duration_s"),
    ("duration_s = inf", "duration_s"),
    ('duration_s = "ten"', "duration_s"),
    ("warmup_s = -1", "warmup_s"),
    ("seed = 1.5", "seed"),
    ("[limits]\naccept_within_ms = 501", "accept_within_ms"),
    ("[limits]\nexpire_after_ms = 2001", "expire_after_ms"),
    ("[limits]\nexpire_after_ms = 0", "expire_after_ms"),
    ("[limits]\nmax_speed = nan", "max_speed"),
    ("[limits]\nmax_accel = 0", "max_accel"),
    ("[limits]\nmax_accel = 1e-9", "max_accel"),
    ("[limits]\nmax_turn_rate = -1", "max_turn_rate"),
    ("[limits]\nbrake = 3.8", "brake"),
    ("[limits]\nturn_brake = 5.7", "turn_brake"),
    ("[limits]\nmax_speed = 2", "max_speed"),
    ("[relays]\ncount = 0", "count"),
    ('[relays]\nuplink = "some"', "uplink"),
    ("[relays]\nmax_wait_s = 0", "max_wait_s"),
    ("[[robot]]", "robot"),
    ("[[robots]]\ncount = -3", "count"),
    ("[[robots]]\ncount = 9999999999999", "count"),
    ("[[robots]]\ntrip_m = [40, 10]", "trip_m"),
    ("[[robots]]\nloss = 1.5", "loss"),
    ("[[robots]]\nweight = 0", "weight"),
    ("[[robots]]\ncamera_fps = 0", "camera_fps"),
    ("[[robots]]\nframe_kb = 513", "frame_kb"),
    ("[[robots]]\nin_step = 1", "in_step"),
    ('[[robots]]\nname = "../up"', "name"),
    ('[[robots]]\nname = "relays"', "name"),
    ('[[robots]]\nname = "a"\n[[robots]]\nname = "a"', "name"),
    ("[[servers]]\nslots = 0", "slots"),
    ("[[servers]]\nmedian_ms = -1", "median_ms"),
    ('[[servers]]\nmodel_version = ""', "model_version"),
    (FAULT + 'target = "relays:0"\nkind = "explode"', "kind"),
    (FAULT + 'kind = "kill"\ntarget = "relays:4"', "target"),
    (FAULT + 'kind = "kill"\ntarget = "nobody"', "target"),
    (FAULT + 'kind = "kill"\ntarget = "pool:9-3"', "target"),
    (FAULT + 'kind = "kill"\ntarget = "pool:101%"', "target"),
    (FAULT + 'kind = "slow"\nfactor = 2\ntarget = "pickers"', "target"),
    (FAULT + 'kind = "kill"\ntarget = "pool"\nfactor = 2', "factor"),
    (FAULT + 'kind = "kill"\ntarget = "pool"\nfor_s = -1', "for_s"),
    (FAULT + 'kind = "cut"\ntarget = "pool"\nfrom = "nobody"', "from"),
    ("seed = 1\nseed = 2", "seed"),
]

# The first of each pair departs from the documented form, and must be read as the second.
LOOSE_FORMS = [
    ("[robots]\ncount = 3\ntrip_m = [1, 1]", "[[robots]]\ncount = 3\ntrip_m = [1, 1]"),
    ("[[robots]]\ncount = 3\ntrip_m = [1]", "[[robots]]\ncount = 3\ntrip_m = [1, 1]"),
]


def contents(folder: Path) -> dict[Path, bytes]:
    return {path.relative_to(folder): path.read_bytes()
            for path in folder.rglob("*") if path.is_file()}


def check_help(leash: Leash, findings: Findings, *command: str) -> None:
    status, text = leash(*command, "--help")
    if status != 0 or (command and "Example" not in text):
        findings.add("help: no example", " ".join(command))
    for name in re.findall(r"^  ([a-z-]+)  ", text.partition("Subcommands:")[2], re.M):
        check_help(leash, findings, *command, name)


def check_bad_input(leash: Leash, scratch: Path, findings: Findings) -> None:
    path, out = scratch / "bad.toml", scratch / "bad"
    for text, key in BAD_SCENARIOS:
        path.write_text(f"# A comment.\n{text}\n")
        for command in ("sim", "run"):
            status, said = leash(command, path, "--out", out)
            line = text.count("\n") + 2
            if status != 2 or f"bad.toml:{line}" not in said or key not in said or out.exists():
                findings.add("bad input: wrong status, line or key",
                             f"{command} of {text!r}: {status}, {said[:200]!r}")
                shutil.rmtree(out, ignore_errors=True)
                break
    path.write_bytes(bytes(range(256)))
    nothing = scratch / "nothing"
    mistakes: list[list[str | Path]] = [
        ["sim", path, "--out", out], ["sim", nothing, "--out", out], ["sim", scratch, "--out", out],
        ["run", path], ["sim", "--fast"], ["fly"], ["audit", nothing], ["audit", path],
        ["export", nothing, "--csv", out], ["log", "verify", nothing], ["relay", path],
        ["server", nothing], ["robot", path], ["keys", "list", path]]
    for words in mistakes:
        status, said = leash(*words)
        if status != 2 or not said:
            findings.add("bad input: wrong status", f"{words}: {status}, {said[:200]!r}")


def check_loose_forms(leash: Leash, scratch: Path, findings: Findings) -> None:
    path, out = scratch / "loose.toml", scratch / "loose"

    def report(text: str) -> bytes:
        path.write_text(f"warmup_s = 0\nduration_s = 8\nservers = [{{ count = 12 }}]\n{text}\n")
        leash.must("sim", path, "--out", out)
        return (out / "report.json").read_bytes()

    for loose, proper in LOOSE_FORMS:
        if report(loose) != report(proper):
            findings.add("input: not read as it was meant", repr(loose))


def check_repeats(leash: Leash, scenario: Path, scratch: Path, findings: Findings) -> None:
    first, second, variant = scratch / "first", scratch / "second", scratch / "variant.toml"
    leash.must("sim", scenario, "--out", first)
    leash.must("sim", scenario, "--out", second, "--jobs", "1")
    before = contents(first)
    if contents(second) != before:
        findings.add("sim: one seed gave two results", scenario.name)
    leash.must("audit", first)
    if contents(first) != before:
        findings.add("audit: a second audit differs", scenario.name)

    (second / "notes.txt").write_text("mine")
    variant.write_text("\ufeff" + scenario.read_text(), newline="\r\n")
    leash.must("sim", variant, "--out", second)
    if contents(second)[Path("report.json")] != before[Path("report.json")]:
        findings.add("sim: a file saved on Windows reads differently", scenario.name)
    variant.write_text("seed = 2\n" + scenario.read_text())
    leash.must("sim", variant, "--out", second)
    if contents(second)[Path("report.json")] == before[Path("report.json")]:
        findings.add("sim: two seeds gave one result", scenario.name)
    if not (second / "notes.txt").exists():
        findings.add("sim: --out removed a file that was not its own", "notes.txt")

    for path, whole in before.items():
        if path.suffix not in (".rec", ".leashlog"):
            continue
        middle = len(whole.rstrip(b"\0")) // 3
        for what, damaged in (("a changed byte", whole[:middle] + bytes([whole[middle] ^ 16])
                               + whole[middle + 1:]), ("its end lost", whole[:middle])):
            (first / path).write_bytes(damaged)
            status, _ = leash("audit", first)
            if status not in (1, 2):
                findings.add("audit: damage passed", f"{path} with {what}: {status}")
        (first / path).write_bytes(whole)


def check_endings(leash: Leash, scratch: Path, findings: Findings) -> None:
    """However a run ends, and though a node is frozen, none of its processes outlives it."""
    path, out, said = scratch / "long.toml", scratch / "long", scratch / "long.txt"
    path.write_text(f'duration_s = 600\n{FLEET}{FAULT}kind = "pause"\ntarget = "pickers:0"\n')
    for ending in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGKILL):
        with started(said, leash.path, "run", path, "--out", out) as run:
            if not comes_true(lambda: any(
                    state == "T" for _, state, _ in descendants(run.pid).values())):
                findings.add("run: no node was frozen", said.read_text()[-300:])
            children = descendants(run.pid).keys()
            run.send_signal(ending)
            comes_true(lambda: run.poll() is not None and not children & living().keys())
            for pid in children & living().keys():
                findings.add("run: a process was left", f"after {ending.name}")
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
            status = -signal.SIGKILL if ending == signal.SIGKILL else 2
            if run.poll() != status or leash("audit", out)[0] != 2:
                findings.add("run: an interrupted run was judged", f"{ending.name}: {run.poll()}")


def check_unplanned_crash(leash: Leash, scratch: Path, findings: Findings) -> None:
    """A robot that dies with no fault in the scenario is a broken promise, to both judges."""
    path, out, said = scratch / "crash.toml", scratch / "crash", scratch / "crash.txt"
    path.write_text(
        f'warmup_s = 0\nduration_s = 8\n{FLEET}{FAULT}kind = "kill"\ntarget = "pool:0"\n')
    with started(said, leash.path, "run", path, "--out", out) as run:
        comes_true(lambda: "kill pool:0" in said.read_text())
        os.kill(min(pid for pid, (name, _, _) in descendants(run.pid).items()
                    if name == "leash-robot"), signal.SIGKILL)
        statuses = run.wait(), leash("audit", out)[0]
    if statuses != (1, 1):
        findings.add("run: a crash did not give status 1", str(statuses))
    leash("export", out, "--csv", out / "tables")
    if not any(rule.startswith("P4") for rule in judge(path, out / "tables")[0].counts):
        findings.add("the judge missed a crash", path.name)


def check_commands(leash: Leash, scenario: Path, scratch: Path, real_time: bool) -> Findings:
    findings = Findings()
    check_help(leash, findings)
    check_bad_input(leash, scratch, findings)
    check_loose_forms(leash, scratch, findings)
    check_repeats(leash, scenario, scratch, findings)
    check_endings(leash, scratch, findings)
    if real_time:
        check_unplanned_crash(leash, scratch, findings)
    return findings
