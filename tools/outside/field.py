"""Deploys a fleet on loopback, with bases in a process of their own, and fails its nodes."""

import contextlib
import os
import random
import shutil
import signal
import socket
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from deployed import Processes, build, free_address, free_port, install
from findings import Findings
from orders import ORDERS, judge_orders
from program import Leash, comes_true
from scenario import LIMITS, Limits, Table
from tables import small_table
from tags import Message, Witnessed, judge_base, judge_log, tag_of
from witness import now_us

HERE = Path(__file__).resolve().parent
DURATION_S = 45  # Tags repeat after 75 s.
RELAYS = ("a", "b", "c")
TURNS = dict(max_turn_accel=400, turn_brake=400)
# Each server is named for its model, which field_model.py describes.
SERVERS = {"good": (16, 1), "wild": (6, 1), "history": (2, 1), "first-row": (1, 8),
           "five-rows": (1, 8), "reloads": (1, 8), "shifts": (1, 8),
           "trades": (1, 8)}  # Slots and max_batch.
UNCHANGEABLE = ("reloads",)  # These models name neither request nor load.
BATCHING = ("five-rows", "shifts", "trades")  # These are sound at first, or in small batches.
Step = tuple[float, Callable[[], object]]


@dataclass(frozen=True)
class Kind:
    count: int
    model: str = "good"
    timeout_ms: int = 0
    sync_ms: int = 0
    expire_ms: int = 500
    python: bool = False
    orders: str = ""  # A script in orders.py. Such a robot suffers no other fault.


FLEETS = {
    "field": [Kind(3), Kind(3, sync_ms=10), Kind(3, timeout_ms=40), Kind(2, expire_ms=900),
              Kind(3, timeout_ms=50, sync_ms=8)],
    "orders": [Kind(1, timeout_ms=ms, orders=name) for name in ORDERS for ms in (0, 40)],
    "python": [Kind(6, python=True), Kind(3, python=True, timeout_ms=40)],
    "models": [Kind(2, "wild"), Kind(1, "history"), Kind(8, "first-row"), Kind(16, "five-rows"),
               Kind(8, "reloads")],
    "loads": [Kind(12, "shifts"), Kind(12, "trades")]}


class Field(Processes):
    def __init__(self, scratch: Path, stack: contextlib.ExitStack, kinds: list[Kind]) -> None:
        super().__init__(scratch, stack)
        self.leash = Leash(scratch / "prefix/bin/leash")
        self.commands: dict[str, list[str | Path]] = {}
        self.robots: dict[str, Witnessed] = {}
        self.orders: dict[str, str] = {}
        self.cores: dict[str, int] = {}
        cores = sorted(os.sched_getaffinity(0))[-4:]
        for core in cores:
            self.start(f"timer-{core}", "taskset", "-c", str(core), HERE / "witness.py", "timer")
        self.start("base", HERE / "witness.py", "base", free_port())
        self.start("model", "/usr/bin/python3", HERE / "field_model.py", free_port())
        comes_true(lambda: self.said("base") and self.said("model"))
        self.port, url = int(self.said("base")), self.said("model").split()[0]

        self.leash.must("keys", "init", scratch / "keyring.toml")
        addresses = [free_address() for _ in RELAYS]
        self.relays = f"relays = {addresses}"
        for name, at in zip(RELAYS, addresses):
            self.add(name, "relay", f"name = '{name}'", f"address = '{at}'", f"listen = '{at}'",
                     "keyring = 'keyring.toml'")
        for name in {"good"} | {kind.model for kind in kinds}:
            self.add(name, "server", f"slots = {SERVERS[name][0]}", "[model]",
                     f"url = '{url}{name}'", f"max_batch = {SERVERS[name][1]}",
                     "image = { width = 16, height = 16 }",
                     "output = { kind = 'velocities', step_ms = 100 }",
                     *["cannot_name = ['request', 'load']"] * (name in UNCHANGEABLE))
        for index, kind in enumerate(kind for kind in kinds for _ in range(kind.count)):
            self.add_robot(index, kind, cores[index % len(cores)])

    def add(self, name: str, role: str, *lines: str) -> None:
        if role != "relay":
            self.leash.must("keys", "issue", self.folder / "keyring.toml", name, "--role", role,
                            "--out", self.folder)
            lines = (f"key = '{name}.key'", *lines)
        config = self.folder / f"{name}.toml"
        config.write_text("\n".join([self.relays, *lines, ""]))
        self.commands[name] = [self.leash.path, role, config]

    def add_robot(self, index: int, kind: Kind, core: int) -> None:
        name = f"{kind.orders or kind.python * 'python' or kind.model}-{index}"
        limits: Table = TURNS | dict(expire_after_ms=kind.expire_ms)
        fallback = dict(reloads="reloads-2").get(kind.model, "good")
        self.add(name, "robot", f"model_version = '{kind.model}'",
                 "hardware = 'pretend'", "require_real_time = true",
                 *[f"fallback_version = '{fallback}'"] * (fallback != kind.model),
                 f"log = {{ folder = '{name}', keep_days = 1, images_mb = 0 }}", "[limits]",
                 *(f"{key} = {value}" for key, value in limits.items()),
                 *[f"base_timeout_ms = {kind.timeout_ms}"] * bool(kind.timeout_ms))
        program: list[str | Path] = [self.folder / "field/build/field-robot"]
        if kind.python:
            prefix = self.folder / "prefix"
            module = next(prefix.glob("lib/**/leash/__init__.pyi")).parent.parent
            program = ["env", f"PYTHONPATH={module}:{prefix}/share/leash/examples/robot",
                       "/usr/bin/python3", HERE / "field/robot.py"]
        self.commands[name] = [
            "taskset", "-c", str(core), *program, self.folder / f"{name}.toml",
            *map(str, (index, self.port, kind.timeout_ms, kind.sync_ms))]
        self.robots[name] = Witnessed(name, Limits(LIMITS | limits), kind.timeout_ms * 1000)
        self.cores[name] = core
        if kind.orders:
            self.orders[name] = kind.orders

    def boot(self, name: str) -> None:
        self.start(name, *self.commands[name])

    def kill(self, name: str, how: signal.Signals = signal.SIGKILL) -> None:
        self.end(name, how)
        if name in self.robots:
            self.robots[name].deaths.append(now_us())

    def freeze(self, name: str, for_s: float) -> None:
        began_us = now_us()
        self.nodes[name].send_signal(signal.SIGSTOP)
        time.sleep(for_s)
        self.nodes[name].send_signal(signal.SIGCONT)
        if name in self.robots:
            self.robots[name].freezes.append((began_us, now_us()))

    def give(self, name: str, order: int | signal.Signals) -> None:
        """A signal restarts the robot."""
        if isinstance(order, signal.Signals):
            self.kill(name, order)
            self.boot(name)
        else:
            self.nodes[name].send_signal(signal.SIGRTMIN + order)

    def faults(self, rng: random.Random) -> list[Step]:
        """The relay that steers fails three times. Every other robot is frozen, and killed."""
        victims = list(self.robots)[::2]
        steps: list[Step] = [
            (8, partial(self.kill, "a")), (11, partial(self.boot, "a")),
            (20, partial(self.freeze, "b", 1.5)), (26, partial(self.kill, "good")),
            (26.5, partial(self.boot, "good")), (32, partial(self.kill, "b")),
            (33, partial(self.kill, "c")), (34, partial(self.kill, "a")),
            *((35, partial(self.boot, name)) for name in RELAYS)]
        steps += [(rng.uniform(3, DURATION_S - 1), partial(
            self.freeze, rng.choice(victims), rng.choice([0.004, 0.01, 0.012, 0.03, 0.06, 0.15])))
            for _ in range(96)]
        for name in victims:
            at_s = rng.uniform(3, DURATION_S - 5)
            steps += [(at_s, partial(self.kill, name)), (at_s, partial(self.boot, name))]
        return steps

    def play(self, rng: random.Random) -> None:
        steps: list[Step] = [
            (at_s, partial(self.give, name, order)) for name, script in self.orders.items()
            for at_s, order in ORDERS[script]] or self.faults(rng)
        for name in self.commands:
            self.boot(name)
        began = time.monotonic()
        for at_s, step in sorted(steps, key=lambda step: step[0]) + [(DURATION_S, lambda: None)]:
            time.sleep(max(0, began + at_s - time.monotonic()))
            step()
        for name in self.robots:
            self.nodes[name].terminate()
        for name in self.robots:
            self.nodes[name].wait()
        with socket.socket(type=socket.SOCK_DGRAM) as port:
            port.sendto(b"", ("127.0.0.1", self.port))
        self.nodes["base"].wait()

    def judge(self, findings: Findings) -> Counter[str]:
        robots, seen = list(self.robots.values()), Counter[str]()
        # Its two sockets are not read in order of time.
        for line in sorted(self.said("base").splitlines()[1:], key=lambda at: int(at.split()[0])):
            at, index, kind, v, w, time_us, accept_by = line.split()
            robots[int(index)].messages.append(
                Message(int(at), int(kind), float(v), float(w), int(time_us), int(accept_by)))
        notes = [line.split() for line in self.said("model").split("\n")[1:-1]]
        answered = {(version, tag_of(float(turn))) for version, turn, _ in notes}
        # A server's trials hold made-up frames, or repeat real ones.
        first = {tag_of(float(turn)): (version, rows) for version, turn, rows in reversed(notes)}
        tags = {tag_of(frame.w) for robot in robots for frame in robot.frames()}
        batched = Counter(first[tag][0] for tag in tags & first.keys() if first[tag][1] != "1")
        seen["batched"] = batched.total()
        for name in self.commands.keys() & BATCHING:
            if batched[name] < 50:
                findings.add("field: too few batches to judge", f"{name}: {batched[name]} frames")
        for name, robot in self.robots.items():
            robot.stalls = [(int(due), int(woke)) for due, woke in map(
                str.split, self.said(f"timer-{self.cores[name]}").split("\n")[:-1])]
            ticks = self.folder / f"{name}.csv"
            self.leash.must("log", "export", self.folder / name, "--csv", ticks)
            rows = small_table(ticks)
            planned = [row for row in rows if row["source"] == "plan"]
            relays = len({row["relay"] for row in planned})
            if relays < (1 if self.orders else 2) or len(planned) < 200 or not any(
                    each.w for each in robot.commands()[-400:]):
                findings.add("field: a robot did not drive on through the faults", name)
            if self.orders:
                seen += judge_orders(robot, ORDERS[self.orders[name]], findings)
            # A speed limit slows the rate of turning too, which spoils the tags.
            if not robot.commands() or self.orders.get(name) == "limit":
                continue
            if any(row["model_version"] == "history" for row in planned):
                findings.add("field: a model that keeps history drove", name)
            seen += judge_base(robot, findings)
            judge_log(robot, rows, answered, findings)
        for name in self.commands:
            if self.nodes[name].poll() not in (None, 0) and name != "history":
                findings.add("field: a node crashed", f"{name}: {self.said(name)[-300:]}")
        return seen


def check_field(part: str, prefix: Path, scratch: Path, seed: int) -> tuple[str, Findings]:
    findings = Findings()
    install(prefix, scratch)
    build(shutil.copytree(HERE / "field", scratch / "field"), scratch / "prefix")
    with contextlib.ExitStack() as stack:
        field = Field(scratch, stack, FLEETS[part])
        field.play(random.Random(seed))
        seen = field.judge(findings)
    return f"{part:24} " + "  ".join(f"{name} {count}" for name, count in seen.items()), findings
