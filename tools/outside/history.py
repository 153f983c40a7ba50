"""Plays a seeded history of orders and faults on a deployed region, and records it.

Each actor is a thread with random draws of its own. history_judge.py judges the record.
"""

import contextlib
import random
import shutil
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from signal import SIGHUP
from typing import Any

from deployed import install
from doctored_history import check_doctored_history
from findings import Findings
from history_archive import Shelves
from history_dispatch import Dispatcher
from history_judge import judge_history
from history_player import Player, repeat
from history_record import (FLEET, LIMITS, RELAYS, ROBOTS, ROS, SERVERS, SITES, SPARED, Event,
                            Record)
from history_region import Region

WARM_UP_S, FAULTS_S, CALM_S = 8, 150, 20
ARCHIVE_FAULTS_S = 70


class History(Player):
    def __init__(self, region: Region) -> None:
        super().__init__(region)
        self.region: Region = region
        self.shelves = Shelves(self.folder)
        self.dispatcher = Dispatcher(region, self.event, self.now)

    def order(self, kind: str, *words: str, key: str = "desk", **facts: Any) -> Event:
        return self.ask(kind, "order", *words, "--timeout", "3",
                        "--key", self.folder / f"desk/{key}.key", **facts)

    def operate(self, verbs: list[str], rng: random.Random) -> None:
        """Gives an order, and later repeats its lift until that is confirmed."""
        verb, soon = rng.choice(verbs), round(self.now()) + 3
        value = {"limit": [str(rng.choice(LIMITS))],
                 "model": [rng.choice(["nav-1", "nav-2"]), "--force"]}.get(verb, [])
        whom = rng.choice([
            ["--all"], ["--site", rng.choice(list(SITES))],
            *(["--robots", names] for names in ("picker-1", "picker-[2-9],tug", "ros,t*")),
            *[["--area", f"{soon},-1,{soon + 2},1"]] * (verb != "model")])
        wait = ["--wait"] * (rng.random() < 0.75)
        given = self.order("order", verb, *value, *whom, *wait, "--why", "a drill",
                           verb=verb, value=value[:1], whom=whom, waits=bool(wait))
        self.calm.wait(rng.uniform(0.5, 7 if verb == "hold" else 14))
        name = (given["said"] or {}).get("id")
        while name and not self.over.is_set() and self.order(
                "lift", "lift", name, "--force", id=name)["status"]:
            time.sleep(0.3)
        self.calm.wait(rng.uniform(0, 12 if verb == "hold" else 6))

    def visit(self, rng: random.Random) -> None:
        """An operator of Leeds gives York's relays by mistake."""
        self.order("visit", "hold", "--all", "--why", "the wrong site",
                   "--relay", ",".join(self.region.relays["york"]), key="visitor")
        self.calm.wait(rng.uniform(20, 60))

    def install_keyring(self) -> None:
        """A relay that later gets an empty disk has the keyring that it was set up with."""
        for relay in SITES["leeds"]:
            shutil.copy(self.region.keyrings / "leeds.toml", self.folder / relay)
            self.region.running[relay].send_signal(SIGHUP)

    def linger(self, _: random.Random) -> None:
        """A script with the revoked key was left running."""
        self.order("visit", "hold", "--robots", "nobody", "--why", "a revoked key",
                   "--relay", ",".join(self.region.relays["leeds"]), key="leaver")
        time.sleep(0.05)

    def look(self, rng: random.Random) -> None:
        self.ask("status", "status", "--all", *(
            f"{site}={at}" for site, relays in self.region.relays.items() for at in relays))
        time.sleep(rng.uniform(0, 0.5))

    def list_orders(self, rng: random.Random) -> None:
        self.order("list", "list")
        time.sleep(rng.uniform(0.5, 2))

    def take_stock(self, _: random.Random | None = None) -> None:
        with self.event("stock") as event:
            event.update(self.shelves.look())
        time.sleep(0.5)

    def restrain_ros(self, rng: random.Random) -> None:
        role = rng.choice(["stop", "hold", "limit"])
        word = rng.choice(LIMITS) if role == "limit" else 1
        with self.claim(f"{ROS}.{role}") as free:
            if free and (node := self.region.running[f"{ROS}.{role}"].stdin):
                with self.event("ros", role=role, word=word):
                    node.write(f"{word}\n".encode())
                    time.sleep(rng.uniform(0.3, 10 if role == "limit" else 3))
                node.write(b"0\n")
        self.calm.wait(rng.uniform(2, 12))

    def fail(self, names: list[str], most_gap_s: float, rng: random.Random) -> None:
        name, for_s = rng.choice(names), rng.choice([0.05, 0.3, 1, 2, 4, 7])
        how = rng.choice(["kill", "kill", "end", "pause", "cut", "old disk", "empty disk"])
        if "." in name:  # A keeper that is paused has no firmware, and promises nothing.
            how = "pause" if name.endswith("stop") and how != "kill" else "kill"
        self.calm.wait(rng.uniform(0, most_gap_s))
        # An order is promised to outlast the loss of only one relay's disk.
        disks = ["a relay's disk"] * (name in RELAYS and "disk" in how)
        with self.claim(name, *disks) as free:
            if free and not self.calm.is_set() and (
                    name != "archive" or self.now() < ARCHIVE_FAULTS_S):
                self.strike(name, how, for_s)
                time.sleep(3 * len(disks))

    def split(self, rng: random.Random) -> None:
        """Cuts off a relay with a server and a robot, or else a whole site."""
        site = rng.choice(list(SITES))
        robots = [each for each in FLEET if ROBOTS[each].site == site and each != SPARED]
        part = rng.choice([[rng.choice(SITES[site]), rng.choice(robots), f"pod-{pod}"]
                           for pod in (1, 2)] + [[*SITES[site], *robots, "own"]])
        if not self.calm.wait(rng.uniform(15, 50)):
            pairs = [(one, two) for inside in part for one in self.addresses[inside]
                     for outside in self.addresses.keys() - part for two in self.addresses[outside]]
            with self.event("fault", how="split", victims=part):
                self.lose(pairs + [(two, one) for one, two in pairs], rng.uniform(3, 9))

    def black_out(self, rng: random.Random) -> None:
        """Kills all of a site's relays and some other nodes, which return in any order."""
        names = [*SITES[rng.choice(list(SITES))],
                 *rng.sample(sorted({*SERVERS, *FLEET} - {SPARED}), 4)]
        self.calm.wait(rng.uniform(10, 40))
        with contextlib.ExitStack() as stack, ThreadPoolExecutor(len(names)) as pool:
            names = [name for name in names if stack.enter_context(self.claim(name))]
            if not self.calm.is_set():
                list(pool.map(self.strike, names, ["kill"] * len(names),
                              [rng.uniform(0.1, 4) for _ in names]))

    def silence_radio(self, machine: str, rng: random.Random) -> None:
        at = self.addresses[machine][rng.random() < 0.25]
        if not self.calm.wait(rng.uniform(3, 12)):
            with self.event("fault", how="radio", victims=[machine], address=at):
                self.lose(rng.sample([(at, "all"), ("all", at)], rng.choice([1, 2, 2])),
                          rng.choice([0.3, 2, 4, 11]))

    def play(self, seed: int) -> None:
        self.start(seed)
        time.sleep(WARM_UP_S - 3)
        self.region.leash.must("keys", "revoke", self.region.keyrings / "leeds.toml", "leaver")
        self.install_keyring()
        time.sleep(3)
        robots = [each for each in FLEET if each != SPARED]
        troubles: list[Callable[[random.Random], None]] = [
            partial(self.operate, ["hold"]), partial(self.operate, ["limit", "model"]),
            partial(self.operate, ["limit", "model"]), self.visit, self.restrain_ros, self.split,
            partial(self.fail, RELAYS, 16), partial(self.fail, RELAYS, 30),
            partial(self.fail, [each for each in SERVERS if SERVERS[each].sites], 24),
            partial(self.fail, [*robots, f"{ROS}.stop", "leeds-tug.base"], 8),
            partial(self.fail, ["archive"], 20), self.black_out, self.linger,
            partial(self.fail, ["broker"], 40), partial(self.dispatcher.route, self.calm),
            *(partial(self.silence_radio, each) for each in FLEET if ROBOTS[each].radios > 1)]
        watchers: list[Callable[[random.Random], None]] = [
            self.look, self.list_orders, self.take_stock]
        with ThreadPoolExecutor(len(troubles + watchers) + 1) as pool:
            actors = [pool.submit(repeat, act, self.calm if act in troubles else self.over,
                                  f"{seed} {role}")
                      for role, act in enumerate(troubles + watchers)]
            try:
                time.sleep(FAULTS_S)
                self.calm.set()
                for actor in actors[:len(troubles)]:
                    actor.result(timeout=60)
                actors.append(pool.submit(self.dispatcher.route, self.over))
                time.sleep(2)
                self.install_keyring()
                time.sleep(CALM_S)
            finally:
                self.calm.set()
                self.over.set()
        for actor in actors:
            actor.result()
        self.finish()

    def finish(self) -> None:
        with self.event("end") as event:
            event["dead"] = [name for name, process in self.region.running.items()
                             if process.poll() is not None]
            for machine in ROBOTS:
                self.region.running[machine].terminate()
            event["exits"] = {each: self.region.running[each].wait() for each in FLEET}
        self.take_stock()
        for machine in FLEET:
            logs = self.folder / "archive/logs" / ROBOTS[machine].site / ROBOTS[machine].name
            with self.event("verify", machine=machine) as event:
                event["status"], event["said"] = self.region.leash("log", "verify", logs)
            self.region.leash("log", "export", logs, "--csv", self.folder / f"{machine}.csv")


def check_history(release: Path, scratch: Path, seed: int) -> tuple[str, Findings]:
    scratch.mkdir()
    install(release, scratch)
    with contextlib.ExitStack() as stack:
        History(Region(scratch, stack)).play(seed)
    shutil.rmtree(scratch / "prefix")
    seen, findings = judge_history(record := Record(scratch))
    if not findings.counts:
        findings = check_doctored_history(record)
    return f"{f'history-{seed}':24} {seen}", findings
