"""Doctored cases for takeovers. Each changes the tables of scenarios/persons.toml.

One person has pickers:1. The second person of pickers:3 takes it from the first.
"""

from doctored import Cases, Row, Run, add, age_frame, put, where
from persons import NO_TAKEOVER, OLD_PICTURE, TWO_DRIVERS


def events(run: Run, person: str, event: str) -> list[Row]:
    return where(run, "takeovers", person=person, event=event)


def ticks(run: Run, person: str) -> list[Row]:
    return where(run, "log", person=person, source="plan")


def confirm_early(run: Run, person: str) -> None:
    for row in where(run, "takeovers", person=person)[:2]:
        add([row], "run_us", -2_000_000)


def taken_by_a_third(run: Run) -> None:
    """That lets the third drive, but not the second."""
    taking = events(run, "far:1", "takes_from_others")[0]
    run.tables["takeovers"].insert(run.tables["takeovers"].index(taking), taking | dict(person="x"))
    put([taking], event="takes")


def returned_by_a_bystander(run: Run) -> None:
    """Somebody else has tried to take it meanwhile."""
    back = events(run, "near:1", "hands_back")[0]
    run.tables["takeovers"].insert(run.tables["takeovers"].index(back),
                                   back | dict(person="x", event="takes_from_others"))
    put([back], person="y")


def see_late(run: Run) -> None:
    age_frame(run, run.named("motors", ticks(run, "near:1")[50], "tick")[0], 501_000)


PERSON_CASES: Cases = [
    (TWO_DRIVERS, lambda run: confirm_early(run, "near:1")),
    (TWO_DRIVERS, lambda run: confirm_early(run, "far:1")),
    (TWO_DRIVERS, lambda run: put(ticks(run, "near:1")[50:51], person="", server="pool:0")),
    (TWO_DRIVERS, lambda run: put(events(run, "far:1", "takes_from_others"), event="takes")),
    (TWO_DRIVERS, lambda run: run.drop(events(run, "near:1", "hands_back"))),
    (TWO_DRIVERS, taken_by_a_third),
    (TWO_DRIVERS, returned_by_a_bystander),
    (NO_TAKEOVER, lambda run: run.drop(where(run, "takeovers", person="near:1"))),
    (NO_TAKEOVER, lambda run: add(events(run, "near:1", "hands_back"), "run_us", -1_000_000)),
    (OLD_PICTURE, see_late),
    ("P5: the person gave no such command", lambda run: put(ticks(run, "far:1"), person="near:3")),
    ("P5: one plan has two credits", lambda run: put(ticks(run, "far:1")[50:52], person="near:3")),
    ("P5: both a person and a model", lambda run: put(ticks(run, "near:1"), server="pool:0")),
    ("P5: a lease does not follow from its answer",
     lambda run: put(where(run, "commands", person="near:1"), v=-0.2)),
]
