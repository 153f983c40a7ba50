"""Doctored cases for the ends of leases: the blend and the renewal. For scenarios/joins.toml."""

from itertools import pairwise

from doctored import NOT_FULLY, Cases, Row, Run, add, age_frame, put


def blend(run: Run) -> Row:
    """It sheds much less than a whole step, which is 0.08 m/s."""
    return next(row for last, row in pairwise(run.tables["motors"])
                if (last["source"], row["source"]) == ("plan", "brake") and last["tick"]
                and float(row["v"]) > max(float(last["v"]) - 0.06, 0.3))


def renewal(run: Run) -> tuple[Row, Row]:
    """With the row before it."""
    return next((last, row) for last, row in pairwise(run.tables["motors"])
                if last["source"] == row["source"] == "plan" and not row["tick"])


def renew_late(run: Run) -> None:
    last, row = renewal(run)
    put([row], t_us=int(run.named("frames", last, "frame")[0]["t_us"]) + 500_001)


JOIN_CASES: Cases = [
    (NOT_FULLY, lambda run: add(run.both(blend(run)), "v", 0.002)),
    (NOT_FULLY, lambda run: add(run.named("frames", blend(run), "frame"), "t_us", -1000)),
    ("P4: a renewal changed the speed", lambda run: add([renewal(run)[1]], "v", 0.001)),
    ("P4: a renewal reached a base that was braking", renew_late),
    ("P4: a renewal reached a base that was braking",
     lambda run: put(run.both(renewal(run)[0]), source="brake")),
    ("P2: a renewal for no newer frame",
     lambda run: put([renewal(run)[1]], frame=renewal(run)[0]["frame"])),
    ("P1: no fresh plan covers a renewal", lambda run: age_frame(run, renewal(run)[1], 499_000)),
    ("P5: a renewal for no plan",
     lambda run: run.drop(run.named("plans", renewal(run)[1], "frame"))),
]
