"""Doctored cases for radios and places. For scenarios/sites.toml, and a robot at York."""

from collections.abc import Callable

import media
from doctored import Cases, Run, add, put, where


def rewrite(old: str, new: str) -> Callable[[Run], None]:
    def doctor(run: Run) -> None:
        run.scenario = run.scenario.replace(old, new)
    return doctor


def change(part: dict[str, float], **figures: float) -> None:
    part.update(figures)


def outlast(node: str) -> Callable[[Run], None]:
    return lambda run: add(where(run, "faults", node=node, undone="1"), "run_us", 6_000_000)


SITE_CASES: Cases = [
    (media.OTHER_SITE, lambda run: put(run.of_plan("log", "plans"), relay="leeds-relays:0")),
    (media.UNSHARED, lambda run: put(run.of_plan("log", "answers"), server="own:0")),
    (media.NO_WAY, outlast("york")),
    (media.NO_WAY, outlast("york-wifi")),
    (media.NO_WAY, rewrite('["york", "zone"]', '["york", "leeds"]')),
    (media.TOO_SOON, rewrite("round_trip_ms = 40", "round_trip_ms = 250")),
    ("faults: not made as the scenario says",
     lambda run: run.drop(where(run, "faults", node="york-wifi"))),
    ("report: lines", rewrite("line_mbit_s = 30", "line_mbit_s = 0.1")),
    ("report: lines", lambda run: change(run.report["lines"]["york"]["out"], mbit_s=0.1)),
    ("report: radios", lambda run: change(run.report["radios"]["york-wifi"][0], air_share=1.1)),
    ("report: places.york.metres", lambda run: change(run.report["places"]["york"], metres=1)),
    ("report: places.york.fresh_share",
     lambda run: change(run.report["places"]["york"], fresh_share=1)),
]
