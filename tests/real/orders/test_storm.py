"""Records an operator's commands and the robots' wheels while relays, robots and links fail at
random. Then checks the record against each promise. SEEDS=4,5,6 runs other storms."""
import json
import os
import random
import shutil
from dataclasses import dataclass
from math import inf
from time import sleep

import pytest

from rig import now, wait_for
from rig.orders import Desk, kill, serve
from rig.verdicts import promise

LIMIT = 0.2
# A plan that left just before an order drives until its frame is 500 ms old. Then the robot brakes.
LAST_PLAN_S = 0.5 + 0.3


@dataclass
class Word:
    id: str
    verb: str
    robot: str
    why: str
    confirmed: float  # When the command returned with status 0.
    lifting: float = inf
    lifted: float = inf


class Storm:
    """One relay at a time is out: dead, or cut off from all nodes that dial it. It may come back
    with an empty or an old disk."""

    def __init__(self, site, seed):
        self.site, self.desk, self.draw = site, Desk(site), random.Random(seed)
        self.words, self.backups, self.out = [], {}, None

    def give(self):
        verb, robot = self.draw.choice(["hold", "limit"]), self.draw.choice(self.site.robots[:3])
        why = f"word {len(self.words)}"
        done = self.desk.run(verb, *[LIMIT] * (verb == "limit"), "--robots", robot.name,
                             "--why", why, "--json", "--timeout", 4)
        if order := json.loads(done.stdout)["id"]:
            self.words.append(Word(order, verb, robot.name, why, inf if done.returncode else now()))

    def lift(self, word=None):
        standing = [word for word in self.words if word.lifting == inf]
        if word := word or (standing and self.draw.choice(standing)):
            word.lifting = min(word.lifting, now())
            if self.desk.run("lift", word.id, "--timeout", 4).returncode == 0:
                word.lifted = now()

    def mend(self):
        if self.out is not None:
            self.site.proxies[self.out].passes = lambda *_: True
            if self.site.relays[self.out].poll() is not None:
                self.site.start_relay(self.out)
            self.out = None

    def cut(self):
        self.mend()
        self.out = self.draw.randrange(3)
        self.site.proxies[self.out].passes = lambda *_: False

    def lose_disk(self):
        self.mend()
        self.out = self.draw.randrange(3)
        kill(self.site.relays[self.out])
        file = self.site.folder / f"relay-{self.out}.orders"
        backup = self.backups.pop(self.out, None)
        if file.exists():
            self.backups[self.out] = file.read_bytes()
            file.write_bytes(backup) if backup else file.unlink()

    def restart_all(self):
        self.mend()
        kill(*self.site.relays)
        for relay in range(3):
            self.site.start_relay(relay)

    def wipe_robot(self):
        robot = self.draw.choice(self.site.robots[1:])
        robot.kill()
        shutil.rmtree(robot.log, ignore_errors=True)
        robot.start()

    def blow(self):
        steps = [self.give, self.lift, self.cut, self.lose_disk, self.lose_disk, self.restart_all,
                 self.wipe_robot] * 2
        self.draw.shuffle(steps)
        for step in [self.give, self.give, *steps, self.mend]:
            step()
            sleep(self.draw.uniform(0, 1.2))


@pytest.mark.parametrize("seed", os.environ.get("SEEDS", "1").split(","))
def test_the_record_of_a_storm_keeps_each_promise(make_site, seed):
    site = make_site(relays=3, proxied=True)
    serve(site)
    for robot in [site.robot() for _ in range(4)]:
        robot.drives()
    storm = Storm(site, int(seed))
    began = now()
    storm.blow()
    words, robots = storm.words, {robot.name: robot for robot in site.robots}
    assert site.robots[3].metres(began) > 0.3, "the storm stopped a robot that had no order"
    site.robots[3].drives(1)

    listed = storm.desk.ids()
    with promise():
        for word in words:
            assert word.id in listed or word.lifting < inf or word.confirmed == inf, f"lost: {word}"
            assert word.id not in listed or word.lifted == inf, f"came back: {word}"
    assert sum(word.confirmed < inf for word in words) >= 2
    for word in words:
        ticks = robots[word.robot].ticks(word.confirmed + LAST_PLAN_S, word.lifting)
        assert all(tick[1] <= LIMIT * (word.verb == "limit") for tick in ticks), f"ignored: {word}"

    def is_logged(word):
        shown = site.leash("log", "show", robots[word.robot].log).stdout
        return word.id in shown and f'by night-shift: "{word.why}"' in shown

    for word in words:
        assert word.id not in listed or wait_for(lambda: is_logged(word), 15), f"unlogged: {word}"
    for word in words:
        storm.lift(word)
    for robot in site.robots:
        assert wait_for(lambda: robot.do("v") > LIMIT, 30), f"{robot.name} is still restrained"
    assert storm.desk.ids() == []
