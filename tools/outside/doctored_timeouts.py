"""Doctored cases for bases that only know a timeout, on the tables of scenarios/timeouts.toml."""

from itertools import pairwise

from doctored import Cases, Row, Run, add, put


def after_a_freeze(run: Run) -> tuple[Row, Row]:
    """A plan's command, and the brake that followed it a few ticks later."""
    return next((last, row) for last, row in pairwise(run.rows)
                if (last["source"], row["source"]) == ("plan", "brake")
                and int(row["tick"]) > int(last["tick"]) + 1 and float(last["v"]) > 0.5)


def drive_on(run: Run) -> None:
    last, row = after_a_freeze(run)
    put(run.both(row), v=last["v"])


def brake_too_hard(run: Run) -> None:
    put(run.both(after_a_freeze(run)[1]), v=0.01)


def time_out_late(run: Run) -> None:
    own = next(row for row in run.tables["motors"] if row["source"] == "watchdog")
    add([own], "t_us", 1000)


TIMEOUT_CASES: Cases = [
    ("P3: not braking after a freeze", drive_on),
    ("P4: too sudden in real time", brake_too_hard),
    ("P3: the base braked late", time_out_late),
    ("P4: too fast", lambda run: put(run.both(run.plan), v=0.921)),
]
