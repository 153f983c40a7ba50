"""A person who takes one robot over, and drives by pictures that are sometimes stale.

  desk.py KEY RELAYS ROBOT SERVER_INDEX SPEED SEED

It prints each command as model.py prints an answer, and each thing that it asks or is told.
"""

import contextlib
import json
import os
import random
import sys
import time

import leash
from curves import ESTATE, turn_of

DRIVES_AT = 0.3  # A desk cuts the speed to a limit, and not the turn, which would change the curve.
key, relays, name, server, speed, seed = sys.argv[1:]
rng = random.Random(seed)


def say(word: str, *facts: object) -> None:
    print(word, round(leash.now() * 1e6), *facts, flush=True)


def see(desk: leash.Desk) -> tuple[leash.Picture, int, float]:
    picture = desk.picture(timeout=3)
    robot, captured = picture.jpeg[6:22].split()
    say("saw", int(robot), float(captured), picture.age)
    return picture, int(robot), float(captured)


def rescue(desk: leash.Desk) -> None:
    with contextlib.suppress(leash.DeskError):
        say("queue", json.dumps(desk.queue(timeout=0.5)))
    desk.watch(name, timeout=2)
    see(desk)
    from_others = rng.random() < 0.5
    say("taking", from_others)
    desk.take(why="a rescue", top_speed=float(speed), from_others=from_others, timeout=3)
    until, confirmed = leash.now() + rng.uniform(1, 6), False
    while leash.now() < until:
        if not confirmed and (confirmed := desk.state()["confirmed"]):
            say("taken", json.dumps(desk.state()))
        picture, robot, captured = see(desk)
        time.sleep(rng.choices([0, 0.3, 0.45, 0.7], [30, 1, 1, 1])[0])
        turn = turn_of(ESTATE, int(server), robot, captured)
        say("answer", robot, captured, turn, 1)
        desk.drive(picture, DRIVES_AT, turn * DRIVES_AT / float(speed))
    if rng.random() < 0.25:
        os._exit(0)
    say("returning")
    desk.hand_back(timeout=3)
    say("returned")


try:
    with leash.Desk(key, relays.split(",")) as opened:
        rescue(opened)
except (ValueError, leash.DeskError) as error:
    say("refused", error)
