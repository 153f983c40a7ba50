"""Doctored cases for eased stops, speed limits, chains, pins, batches and late ticks.

Each changes the tables of scenarios/tasks.toml, or the scenario that they are held to.
"""

import json

from beat import BRIEF_STALL
from doctored import Cases, Row, Run, add, age_frame, put, where
from motion import braked
from scenario import LIMITS, Limits
from timing import WAITED


def reword(run: Run, old: str, new: str) -> None:
    run.scenario = run.scenario.replace(old, new)


def invent_fault(run: Run, row: Row, before_us: int, kind: str, keys: str = "") -> None:
    """It begins that long before the row's command, and lasts."""
    at_us, place = int(row["run_us"]) - before_us, run.scenario.count("kind = ")
    run.scenario = (f'{run.scenario.rstrip()[:-1]}{{ at_s = {at_us / 1e6}, kind = "{kind}", '
                    f'target = "{row["robot"]}"{keys} }}]')
    run.tables["faults"].append(
        dict(run_us=str(at_us), fault=str(place), kind=kind, node=row["robot"], undone="0"))


def eased_tail(run: Run) -> list[Row]:
    """A lease's last row and the eight after it, which brake at well under the full rate."""
    rows = [row for row in run.tables["motors"] if row["robot"].startswith("eased")]
    return next(tail for tail in (rows[at:at + 9] for at in range(len(rows)))
                if [row["source"] for row in tail] == ["plan"] + ["brake"] * 8
                and len({row["trip"] for row in tail}) == 1
                and 0 < float(tail[4]["v"]) - float(tail[5]["v"]) < 0.1)


def put_off(row: Row, by_us: int) -> None:
    add([row], "t_us", by_us)
    add([row], "run_us", by_us)


def ramp(run: Run) -> list[Row]:
    """A lease from rest, whose third and fourth commands are on time and each a whole step."""
    rows = run.tables["motors"]
    for at in range(len(rows) - 5):
        lease = rows[at + 1:at + 5]
        if [row["source"] for row in rows[at:at + 5]] == ["stop"] + ["plan"] * 4 and int(
                lease[3]["t_us"]) - int(lease[2]["t_us"]) == 20_000 and abs(
                float(lease[3]["v"]) - float(lease[1]["v"]) - 0.06) < 1e-6:
            return lease
    raise LookupError("no robot ramps from rest")


def full_brake(run: Run) -> Row:
    return next(row for last, row in zip(run.rows, run.rows[1:])
                if int(row["t_us"]) - int(last["t_us"]) == 20_000 and row["source"] == "brake"
                and float(last["v"]) - float(row["v"]) > 0.0799)


def stall(run: Run, row: Row, late_us: int, by_us: int) -> None:
    run.tables["timer"].append(dict(host="0", run_us=row["run_us"], late_us=str(late_us)))
    put_off(row, by_us)


def creep(run: Run) -> None:
    """Each of two steps is 0.6 ms short, so only the commands at their ends are too close."""
    _, first, second, _ = ramp(run)
    put_off(first, 1200 + int(second["t_us"]) - int(first["t_us"]) - 20_000)
    put_off(second, 600)


def skip_after_a_stall(run: Run, kind: str) -> None:
    """Of a tick at rest. It is a pause of 12 ms, or the timer's stall of 11."""
    row = run.rows[2]
    run.drop(run.both(row))
    if kind == "timer":
        return stall(run, row, 11_000, 0)
    pause(run, row)


def pause(run: Run, row: Row) -> None:
    invent_fault(run, row, 0, "pause", ", for_s = 0.012")
    run.tables["faults"].append(
        run.tables["faults"][-1] | dict(run_us=str(int(row["run_us"]) + 12_000), undone="1"))


def wait_with_a_quarter_to_spare(run: Run) -> None:
    """A pause costs an eased stop one of its two spare quarters, and the tick after still waits."""
    _, paused, short, waits, *_ = eased_tail(run)
    pause(run, paused)
    for row, by_us in (paused, 12_000), (short, 7000), (waits, 8000):
        put_off(row, by_us)
    for key, axis in zip("vw", Limits(LIMITS | dict(brake=12)).axes):
        put(run.both(short), **{key: f"{braked(float(paused[key]), 15_000, axis):.6f}"})


def shorten(run: Run, row: Row, share: float) -> None:
    """The lease ends on a step of that share of a tick's, on both axes."""
    rows = run.tables["motors"]
    last = rows[rows.index(row) - 1]
    for axis, step in (("v", 0.03), ("w", 0.06)):
        change = max(-share * step, min(share * step, float(row[axis]) - float(last[axis])))
        put(run.both(row), **{axis: f"{float(last[axis]) + change:.6f}"})
    run.drop([each for each in run.named("motors", row, "frame")
              if int(each["tick"]) > int(row["tick"])])


def wait_past_the_expiry(run: Run) -> None:
    first = eased_tail(run)[1]
    age_frame(run, first, 599_000)
    put_off(first, 5000)


def stop_during_a_wait(run: Run, kind: str, keys: str = "") -> None:
    put_off(run.plan, 8000)
    invent_fault(run, run.plan, 4000, kind, keys)


def fall_back_needlessly(run: Run) -> None:
    used = next(row["model_version"] for row in where(run, "log", robot="routed:0", source="plan")
                if int(row["tick"]) > 350)
    pinned = "v1" if used == "v2" else "v2"
    reword(run, '"routed",', f'"routed", model_version = "{pinned}", fallback_version = "{used}",')
    run.scenario = "# expect: needless_fallbacks <= 0\n" + run.scenario


SUDDEN = "P4: too sudden in real time"
FULL_RATE = "P3: not braking at the full rate"
HELD = "P3: not held by a local stop or a limit of zero"
IGNORED = "timing: a late tick ignored a stop or a limit"
TASK_CASES: Cases = [
    ("P3: an eased stop rolls too far", lambda run: reword(run, "m = 0.25", "m = 0.005")),
    ("P3: an eased stop slows too little",
     lambda run: put(run.both(eased_tail(run)[1]), v=eased_tail(run)[0]["v"])),
    (FULL_RATE, lambda run: reword(run, "m = 0.25", "m = 0")),
    (FULL_RATE, lambda run: invent_fault(run, eased_tail(run)[2], 0, "speed_limit", ", to = 9")),
    (FULL_RATE, lambda run: invent_fault(run, eased_tail(run)[1], 0, "drain")),
    (FULL_RATE, lambda run: invent_fault(run, eased_tail(run)[2], 0, "local_stop")),
    (FULL_RATE, lambda run: put(eased_tail(run)[1:], trip="", to_goal_m="")),
    ("P4: over the speed limit", lambda run: reword(run, "to = 0.3", "to = 0.299")),
    ("P5: a lease does not follow from its answer",
     lambda run: reword(run, "to = 0.3", "to = 0.301")),
    (HELD, lambda run: invent_fault(run, run.plan, 0, "speed_limit", ", to = 0")),
    (HELD, lambda run: invent_fault(run, run.plan, 0, "local_stop")),
    ("instruction: an ended trip's plan drove", lambda run: reword(run, "chain = true, l", "l")),
    ("P5: not the pinned version",
     lambda run: reword(run, '"pinned", model_version = "v2"', '"pinned", model_version = "v9"')),
    ("P5: a version drove that was no longer pinned",
     lambda run: reword(run, "at_s = 5, for_s = 6", "at_s = 1, for_s = 15")),
    ("expected: needless_fallbacks", fall_back_needlessly),
    ("P5: an answer steers another robot", lambda run: put(
        where(run, "answers", robot="zoned:0"), steps=json.dumps([[0.9, 0.9]] * 20))),
    ("P1: a tick ends after the expiry", lambda run: reword(run, "ms = 900", "ms = 500")),
    ("P1: a tick ends after the expiry",
     lambda run: reword(run, "ms = 900", "ms = 900, base_timeout_ms = 40")),
    ("timing: a tick was put off for too long", lambda run: put_off(run.plan, 8000)),
    (SUDDEN, lambda run: put_off(ramp(run)[2], 1100)),
    (SUDDEN, creep),
    (BRIEF_STALL, lambda run: skip_after_a_stall(run, "pause")),
    (BRIEF_STALL, lambda run: skip_after_a_stall(run, "timer")),
    ("P3: an eased stop is too long for the base's timeout",
     lambda run: reword(run, "m = 0.25", "m = 0.25, base_timeout_ms = 160")),
    (SUDDEN, lambda run: stall(run, ramp(run)[2], 15_000, 1500)),
    (SUDDEN, lambda run: put_off(run.rows[run.rows.index(full_brake(run)) - 1], 1100)),
    ("P5: a lease does not follow from its answer", lambda run: shorten(run, ramp(run)[1], 0.6)),
    ("P5: a lease does not follow from its answer", lambda run: shorten(run, ramp(run)[2], 0.9)),
    (WAITED, lambda run: put_off(run.plan, 8000)),
    (WAITED, lambda run: put_off(eased_tail(run)[3], 8000)),
    (WAITED, wait_with_a_quarter_to_spare),
    ("timing: a command jerked a base that had begun to brake", wait_past_the_expiry),
    ("timing: a tick was put off for too long", lambda run: put_off(eased_tail(run)[3], 1000)),
    (IGNORED, lambda run: stop_during_a_wait(run, "local_stop")),
    (IGNORED, lambda run: stop_during_a_wait(run, "speed_limit", ", to = 0")),
]
