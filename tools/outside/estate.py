"""Plays a seeded history of orders, rescues, prying and faults on a deployed estate.

estate_judge.py judges the record.
"""

import contextlib
import random
import shutil
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from deployed import install
from doctored_estate import check_doctored_estate
from estate_deployed import Estate
from estate_judge import judge_estate
from estate_record import (CUSTOMERS, DESKS, FLEET, GPUS, HUBS, OPERATORS, OWN, OWN_RELAYS,
                           REVOKED, ROBOTS, SERVERS, VOTERS, ZONES, ZONES_HUBS, EstateRecord,
                           full_name, reaches, site_of)
from findings import Findings
from history_player import Player, repeat
from history_record import LIMITS, SPEED, Event
from history_region import HERE

WARM_UP_S, FAULTS_S, CALM_S = 12, 150, 20
MOST_WIPED = 3  # Four voters confirm an order.
DISKS = "hubs' disks"
Act = Callable[[random.Random], None]


class EstateHistory(Player):
    def __init__(self, estate: Estate) -> None:
        super().__init__(estate)
        self.estate = estate
        self.standing: dict[str, str] = {}  # Who gave each order that is not yet being lifted.
        self.revoking = list(REVOKED)

    def access(self, who: str) -> list[str | Path]:
        return ["--key", self.folder / who / "node.key",
                "--relay", ",".join(self.estate.relays_of(who))]

    def order(self, kind: str, who: str, *words: str, **facts: object) -> Event:
        return self.ask(kind, "order", *words, "--timeout", "4", *self.access(who),
                        machine=who, who=who, **facts)

    def lift(self, who: str, name: str) -> None:
        self.standing.pop(name, None)
        while not self.over.is_set() and self.order("lift", who, "lift", name, "--force",
                                                    id=name)["status"]:
            time.sleep(0.3)

    def operate(self, who: str, rng: random.Random) -> None:
        verb = rng.choice(["hold", "hold", "limit"])
        value = [str(rng.choice(LIMITS))] * (verb == "limit")
        site = rng.choice(list(CUSTOMERS))
        whom = rng.choice([["--all"], ["--site", site], ["--site", site],
                           ["--robots", f"{site}/tray-1"]] if who == "vendor" else
                          [["--all"], ["--robots", "tray-1"], ["--robots", "t*"]])
        wait = ["--wait"] * (rng.random() < 0.4)
        said = self.order("order", who, verb, *value, *whom, *wait, "--why", f"<{who}>",
                          verb=verb, value=value, whom=whom, waits=bool(wait))["said"] or {}
        if name := said.get("id"):
            self.standing[name] = who
            if said["durable"] and who != OWN and verb == "hold" and rng.random() < 0.2:
                robots = [each for each in FLEET if ROBOTS[each].site == who]
                self.wipe(rng.sample(said["saved_by"], MOST_WIPED) + robots[:1], rng)
            self.calm.wait(rng.uniform(1, 8))
            self.lift(who, name)
        self.calm.wait(rng.uniform(2, 16))

    def rescue(self, who: str, rng: random.Random, machine: str = "") -> None:
        """A takeover that the desk leaves standing is lifted by command."""
        machine = machine or rng.choice([each for each in FLEET if ROBOTS[each].name == "tray-1"
                                         and reaches(who, ROBOTS[each].site)][:2])
        with self.event("rescue", who=who, robot=machine) as event:
            done = self.run(who, *self.estate.python, HERE / "history/desk.py",
                            *self.access(who)[1::2], full_name(machine),
                            str(list(SERVERS).index(who)), str(SPEED), str(rng.random()))
            with (self.folder / f"{who}.model.txt").open("a") as file:
                file.write(done.stdout)
            event.update(status=done.returncode, errors=done.stderr, told=[
                [word, (int(at) - self.estate.began_us) / 1e6, *rest] for word, at, *rest in
                (line.split(" ", 2) for line in done.stdout.splitlines()) if word != "answer"])
            event["left"] = self.now()
            if "taking" in done.stdout and "returned" not in done.stdout:
                self.calm.wait(2)
                self.sweep(who)
        self.calm.wait(rng.uniform(0, 12))

    def sweep(self, who: str) -> None:
        while (listed := self.order("list", who, "list"))["status"] and not self.over.is_set():
            time.sleep(0.3)
        for each in listed["said"] or []:
            if each["why"] == "a rescue" and each["by"] == OPERATORS[who]:
                self.lift(who, each["id"])

    def look(self, who: str, machine: str) -> None:
        picture = self.folder / who / f"{time.monotonic_ns()}.jpg"
        with self.event("look", who=who, robot=machine) as event:
            done = self.run(who, self.estate.leash.path, "look", full_name(machine), "--out",
                            picture, "--timeout", "2", *self.access(who))
            event.update(status=done.returncode, errors=done.stdout + done.stderr,
                         saw=int(picture.read_bytes()[6:9]) if picture.exists() else None)

    def watch(self, who: str, rng: random.Random) -> None:
        """Those whose keys are forged or get revoked ask too."""
        self.order("list", who, "list", *["--history"] * (rng.random() < 0.3))
        if who != OWN:
            self.ask("status", "status", rng.choice(self.estate.relays_of(who)), "--all",
                     *self.access(who)[:2] * (who != "vendor"), machine=who, who=who)
        claimed = "c1" if who == "forger" else who
        self.look(who, rng.choice([each for each in FLEET if reaches(claimed, ROBOTS[each].site)]))
        time.sleep(rng.uniform(0.3, 1.5))

    def pry(self, who: str, rng: random.Random) -> None:
        """A customer's operator names what is another's."""
        machine = rng.choice([each for each in FLEET if not reaches(who, ROBOTS[each].site)])
        site, how = ROBOTS[machine].site, rng.choice(["hold", "lift", "lift", "look", "rescue"])
        others = [name for name, giver in self.standing.copy().items() if giver != site_of(who)]
        if how == "hold":
            whom = rng.choice([["--site", site], ["--robots", full_name(machine)],
                               ["--robots", f"nobody,{site}/*"], ["--robots", "c*/tug?"],
                               ["--robots", f"../{full_name(machine)}"]])
            said = self.order("prying", who, "hold", *whom, "--why", f"<{who}>")["said"] or {}
            if "id" in said:
                time.sleep(1)
                self.lift(who, said["id"])
        elif how == "lift" and others:
            self.order("prying", who, *rng.choice([["lift", "--force"], ["lift"], ["repeat"]]),
                       rng.choice(others))
        elif how == "look":
            self.look(who, machine)
        elif how == "rescue":
            self.rescue(who, rng, machine)
        self.calm.wait(rng.uniform(0.5, 2))

    def revoke(self, rng: random.Random) -> None:
        """No hub gets the new file, so each old or empty disk lacks the revocation."""
        if not self.calm.wait(rng.uniform(20, 35)) and self.revoking:
            name = self.revoking.pop(0)
            with self.event("revoke", name=name) as event:
                done = self.run("office", self.estate.leash.path, "keys", "revoke",
                                self.estate.master, name)
                while done.returncode and not self.over.wait(1):
                    done = self.run("office", self.estate.leash.path, "keys", "estate",
                                    self.estate.master)
                event.update(status=done.returncode, errors=done.stdout + done.stderr)

    def fail(self, names: list[str], most_gap_s: float, rng: random.Random) -> None:
        name, for_s = rng.choice(names), rng.choice([0.05, 0.3, 1, 2, 4, 7])
        how = rng.choice(["kill", "pause"] if "." in name else
                         ["kill", "end", "pause", "cut", "old disk", "empty disk"])
        self.calm.wait(rng.uniform(0, most_gap_s))
        disks = [DISKS] * (name in (*HUBS, *OWN_RELAYS) and "disk" in how)
        with self.claim(name, *disks) as free:
            if free and not self.calm.is_set():
                self.strike(name, how, for_s)
                time.sleep(3 * len(disks))

    def wipe(self, names: list[str], rng: random.Random, spared: tuple[str, ...] = ()) -> None:
        """All die at once, and return in any order."""
        with contextlib.ExitStack() as stack, ThreadPoolExecutor(len(HUBS) + 4) as pool:
            may_wipe = stack.enter_context(self.claim(DISKS))
            struck = [name for name in (*names, *spared) if stack.enter_context(self.claim(name))]
            if may_wipe and not self.calm.is_set():
                list(pool.map(self.strike, struck, [
                    rng.choice(["old disk", "empty disk"]) if name in names else "kill"
                    for name in struck], [rng.uniform(0.1, 3) for _ in struck]))
                time.sleep(3)

    def black_out(self, rng: random.Random) -> None:
        hubs = rng.sample(HUBS, len(HUBS))
        self.calm.wait(rng.uniform(20, 50))
        self.wipe(hubs[:MOST_WIPED] + rng.sample(FLEET, 3), rng, tuple(hubs[MOST_WIPED:]))

    def split(self, rng: random.Random) -> None:
        """Cuts off a zone, or half of the voters, with some robots and operators or none."""
        zone = rng.choice(list(ZONES))
        hubs = rng.choice([ZONES_HUBS[zone], ZONES_HUBS[zone], rng.sample(VOTERS, 3)])
        part = [*hubs, f"pod-{zone}", *rng.sample(FLEET, rng.choice([0, 5, 8])),
                *rng.sample(list(OPERATORS), 2)]
        if not self.calm.wait(rng.uniform(8, 25)):
            pairs = [(self.addresses[inside][0], two) for inside in part
                     for outside in self.addresses.keys() - part for two in self.addresses[outside]]
            with self.event("fault", how="split", victims=part):
                self.lose(pairs + [(two, one) for one, two in pairs], rng.uniform(3, 14))

    def play(self, seed: int) -> None:
        self.start(seed)
        time.sleep(WARM_UP_S)
        troubles: list[Act] = [
            *(partial(self.operate, who) for who in DESKS),
            *(partial(self.rescue, who) for who in DESKS),
            *(partial(self.pry, who) for who in ("c1", "c10", "c2")),
            partial(self.fail, HUBS, 12), partial(self.fail, HUBS, 24),
            partial(self.fail, list(OWN_RELAYS), 24), partial(self.fail, FLEET, 8),
            partial(self.fail, [f"pod-{zone}" for zone in ZONES], 24),
            partial(self.fail, [f"{gpu}.model" for gpu in GPUS], 16),
            self.split, self.black_out, self.revoke]
        watchers: list[Act] = [partial(self.watch, who) for who in OPERATORS]
        with ThreadPoolExecutor(len(troubles + watchers)) as pool:
            actors = [pool.submit(repeat, act, self.calm if act in troubles else self.over,
                                  f"{seed} {role}")
                      for role, act in enumerate(troubles + watchers)]
            try:
                time.sleep(FAULTS_S)
                self.calm.set()
                for actor in actors[:len(troubles)]:
                    actor.result(timeout=60)
                with self.event("calm"):
                    time.sleep(CALM_S)
            finally:
                self.calm.set()
                self.over.set()
        for actor in actors:
            actor.result()
        self.finish()

    def finish(self) -> None:
        running = self.estate.running
        with self.event("end") as event:
            event["dead"] = [name for name, each in running.items() if each.poll() is not None]
            for machine in ROBOTS:
                running[machine].terminate()
            event["exits"] = {each: running[each].wait() for each in FLEET}
        for machine in FLEET:
            logs = self.folder / ("archive/logs/" + full_name(machine)
                                  if ROBOTS[machine].site in ("c1", "c10") else f"{machine}/log")
            self.estate.leash("log", "export", logs, "--csv", self.folder / f"{machine}.csv")


def check_estate(release: Path, scratch: Path, seed: int) -> tuple[str, Findings]:
    scratch.mkdir()
    install(release, scratch)
    with contextlib.ExitStack() as stack:
        EstateHistory(Estate(scratch, stack)).play(seed)
    shutil.rmtree(scratch / "prefix")
    seen, findings = judge_estate(record := EstateRecord(scratch))
    if not findings.counts:
        findings = check_doctored_estate(record)
    return f"{f'estate-{seed}':24} {seen}", findings
