"""Doctored cases for keepers, stamped bases and slowed plans. For scenarios/ramps.toml."""

import json
from collections.abc import Callable

import wheels
from doctored import NOT_FULLY, Cases, Row, Run, add, age_frame, put, where

UNFOLLOWED = "P5: a lease does not follow from its answer"


def stop(run: Run, robot: str = "kept:0") -> list[Row]:
    """A lease's last command at speed, and the rows after it, with no plan for 400 ms."""
    rows = where(run, "motors", robot=robot)
    return next(rows[at:] for at, row in enumerate(rows)
                if row["source"] == "plan" and float(row["v"]) > 0.5
                and all(each["source"] != "plan" for each in rows[at + 1:at + 21]))


def wheels_at(run: Run, row: Row) -> list[Row]:
    return where(run, "wheels", robot=row["robot"], run_us=row["run_us"])


def coast(robot: str, ticks: int) -> Callable[[Run], None]:
    """The wheels brake at the full rate, but begin so many ticks late."""
    def doctor(run: Run) -> None:
        rows = [wheels_at(run, row)[0] for row in stop(run, robot)[1:20]]
        for earlier, row in reversed(list(zip(rows[:1] * ticks + rows, rows))):
            put([row], v=earlier["v"], w=earlier["w"])
    return doctor


def coast_after_blinks(run: Run) -> None:
    """Pauses that held no command back excuse nothing."""
    for row in stop(run, "stamped:0")[:3]:
        run.tables["faults"] += [
            dict(run_us=str(int(row["run_us"]) + 500 + undone), fault="3", kind="pause",
                 node="stamped:0", undone=str(undone)) for undone in (0, 1)]
    coast("stamped:0", 2)(run)


def arrive_late(run: Run) -> None:
    """The command left in time."""
    age_frame(run, next(row for row in run.lease if row["tick"]), 499_500)


def run_out_twice(run: Run) -> None:
    last, _, second, third = stop(run)[:4]
    put(run.both(second) + run.both(third), v=last["v"], w=last["w"])


def vanish(run: Run) -> None:
    run.drop([each for row in stop(run)[2:] for each in (row, *wheels_at(run, row))])


def scale_answers(by: float) -> Callable[[Run], None]:
    def doctor(run: Run) -> None:
        for row in where(run, "answers", robot="slowed:0"):
            put([row], steps=json.dumps([[by * v, by * w] for v, w in json.loads(row["steps"])]))
    return doctor


RAMP_CASES: Cases = [
    (wheels.UNSEEN, lambda run: run.drop(where(run, "wheels", robot="kept:0"))),
    ("form: bad row", lambda run: run.drop(wheels_at(run, run.plan))),
    (wheels.TOO_SUDDEN, lambda run: add(wheels_at(run, stop(run)[4]), "v", -0.001)),
    (wheels.TOO_SUDDEN, lambda run: add(wheels_at(run, stop(run, "stamped:0")[4]), "v", -0.05)),
    (wheels.UNBIDDEN, lambda run: put(wheels_at(run, stop(run)[19]), w=0.001)),
    (wheels.SPED_UP, lambda run: add(wheels_at(run, stop(run)[4]), "v", 0.081)),
    (wheels.HELD, lambda run: add(
        wheels_at(run, where(run, "motors", robot="kept:2", source="watchdog")[0]), "v", 0.08)),
    (wheels.DROVE_ON, coast("kept:0", 1)),
    (wheels.DROVE_ON, coast("stamped:0", 2)),
    (wheels.DROVE_ON, coast_after_blinks),
    (wheels.NOT_AT_REST, lambda run: put(wheels_at(run, stop(run)[17]), v=0.001)),
    (wheels.NOT_AT_REST, lambda run: put(wheels_at(run, stop(run, "stamped:0")[17]), v=0.001)),
    (wheels.LEFT_TURNING, vanish),
    ("P1: too old at the start", arrive_late),
    (NOT_FULLY, run_out_twice),
    (NOT_FULLY, lambda run: add(run.named("frames", stop(run)[0], "frame"), "t_us", -20_000)),
    # Slowed to the robot's top speed, these are the same plans, but past the relay's tolerance.
    (UNFOLLOWED, scale_answers(1.1)),
    (UNFOLLOWED, scale_answers(0.8)),
]
