"""Once a takeover is confirmed, nobody else drives until the robot is taken away or handed back.

A person drives only under a takeover of their own, and by no picture that is over 500 ms old.
"""

import math

from robot import Robot
from tables import Motor, Takeover

LEASE_US = 500_000  # However long a model's may be.
TWO_DRIVERS = "P2: two drivers"
NO_TAKEOVER = "P2: a person drove with no takeover"
OLD_PICTURE = "P1: a person drove by an old picture"


def check_drivers(robot: Robot) -> None:
    events = robot.records.takeovers
    driven = [(row, entry.credit.person) for row in robot.motors if row.source == "plan"
              for entry in robot.records.log.get((row.boot, row.tick), ())
              if entry.credit and entry.credit.frame == row.frame]
    for confirmed in (one for one in events if one.event == "confirmed"):
        _check_alone(robot, confirmed, driven)
    for row, person in driven:
        if not person:
            continue
        own = [one for one in events if one.person == person and one.run_us <= row.run_us]
        # A command may still be under way as its person hands the robot back.
        returned_us = max((one.run_us for one in own if one.event == "hands_back"
                           and one.run_us <= row.run_us - LEASE_US), default=0)
        if not any(one.event.startswith("takes") and one.run_us >= returned_us for one in own):
            robot.broke(NO_TAKEOVER, row, person)
        if robot.tick_start(row) - robot.records.captures.get((row.boot, row.frame), 0) >= LEASE_US:
            robot.broke(OLD_PICTURE, row, person)


def _check_alone(robot: Robot, confirmed: Takeover, driven: list[tuple[Motor, str]]) -> None:
    events, (person, confirmed_us, _) = robot.records.takeovers, confirmed
    asked_us = max((one.run_us for one in events if one.person == person
                    and one.event.startswith("takes") and one.run_us <= confirmed_us),
                   default=confirmed_us)
    allowed_from: dict[str, float] = {person: asked_us}
    returned_us = math.inf
    for one in sorted((one for one in events if one.run_us >= asked_us), key=lambda e: e.run_us):
        if one.event == "takes_from_others":
            allowed_from.setdefault(one.person, one.run_us)
        elif one.event == "hands_back" and one.person in allowed_from:
            returned_us = min(returned_us, one.run_us)
    for row, driver in driven:
        if confirmed_us <= row.run_us < min(returned_us, allowed_from.get(driver, math.inf)):
            robot.broke(TWO_DRIVERS, row, f"{driver or 'a model'} and {person}")
