#!/usr/bin/env python3
"""Upgrades a running site on loopback, one node at a time, in a drawn order.

    bench/upgrade.py OLD_BUILD build --seed 1 --roles robot,relay,server,archive --back

OLD_BUILD is one of 0.5.0. Each build folder needs the targets `leash` and `leash_shared`. There are
more relays than a server links to, so that nodes which choose relays differently can miss each
other. An operator holds two robots throughout. After each pass, the other release lifts that hold.

The exit status is 1 if a node ended by itself, a held robot moved, another stood for 2 s without
being restarted, the site did not end up well and on one relay, or a log lost a record or broke a
promise.
"""

import argparse
import contextlib
import itertools
import json
import os
import random
import re
import shutil
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

RELAYS, SERVERS, ROBOTS = 6, 4, 8
HELD = ("robot-0", "robot-1")
STEP_S = 4
SETTLE_S = 20
PRETEND = 'hardware = "pretend"\n'


def free_ports() -> Iterator[int]:
    low, high = map(int, os.environ.get("PORTS", "20000-32000").split("-"))
    for port in random.SystemRandom().sample(range(low, high), high - low):
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                continue
        yield port


class Site:
    def __init__(self, folder: Path, old: Path, new: Path, stack: contextlib.ExitStack) -> None:
        self.new = new
        self.folder, self.stack = folder, stack
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.lives: dict[str, list[Path]] = {}  # What each of a robot's processes printed.
        self.faults: list[str] = []
        ports = free_ports()
        self.addresses = [f"127.0.0.1:{next(ports)}" for _ in range(RELAYS)]
        self.run(old / "leash", "keys", "init", "keyring.toml")
        self.run(old / "leash", "keys", "issue", "keyring.toml", "desk", "--role", "operator")
        self.robots = {build: self.compile_robot(build) for build in (old, new)}
        seeds, archive = f"relays = {self.addresses}\n", f"127.0.0.1:{next(ports)}"
        few = f"relays = {self.addresses[:3]}\n"  # A robot must learn of the others.
        self.configs = {f"relay-{i}": f'{seeds}name = "relay-{i}"\naddress = "{address}"\n'
                                      f'listen = "{address}"\nkeyring = "keyring.toml"\n'
                        for i, address in enumerate(self.addresses)}
        self.configs["archive"] = (f'{PRETEND}{seeds}folder = "archive"\n'
                                   f'keyring = "keyring.toml"\nlisten = "{archive}"\n')
        for name in (f"server-{i}" for i in range(SERVERS)):
            port = next(ports)
            self.spawn(f"model-{name}", old, old / "leash", "fake-model", "openpi", "--port",
                       str(port), "--set", "median_ms=100")
            self.configs[name] = (f'{seeds}key = "{name}.key"\nslots = 4\n'
                                  f'model.url = "ws://127.0.0.1:{port}"\n'
                                  'model.output.kind = "velocities"\nmodel.output.step_ms = 100\n'
                                  'model.instruction.warm_up = "drive to x=1 y=0"\n')
        for name in (f"robot-{i}" for i in range(ROBOTS)):
            self.configs[name] = (f'{PRETEND}{few}key = "{name}.key"\npose_on_map = true\n'
                                  f'[log]\nfolder = "{name}"\nkeep_days = 1\n'
                                  f'archive = "{archive}"\n')
        for name in self.configs:
            if role_of(name) in ("robot", "server"):
                self.run(old / "leash", "keys", "issue", "keyring.toml", name, "--role",
                         role_of(name))
            self.start(name, old)

    def run(self, *command: str | Path) -> None:
        subprocess.run(command, cwd=self.folder, check=True, stdout=subprocess.DEVNULL)

    def ask(self, build: Path, *words: str) -> str:
        done = subprocess.run([build / "leash", *words], cwd=self.folder, capture_output=True,
                              text=True, check=False)
        if done.returncode != 0:
            self.faults.append(f"{' '.join(words[:3])} exited with {done.returncode}: "
                               f"{done.stdout[:1500]}{done.stderr}")
        return done.stdout

    def compile_robot(self, build: Path) -> Path:
        """The example of the checkout that the build was made from."""
        cache = (build / "CMakeCache.txt").read_text()
        source, = re.findall(r"CMAKE_HOME_DIRECTORY:INTERNAL=(.*)", cache)
        robot = self.folder / f"pretend-robot-{time.monotonic_ns()}"
        self.run("c++", "-std=c++17", f"-I{source}/include", f"{source}/examples/robot/main.cpp",
                 f"-L{build}/src/library", "-lleash", "-pthread", "-o", robot)
        return robot

    def spawn(self, name: str, build: Path, *command: str | Path) -> Path:
        output = self.folder / f"{name}-{time.monotonic_ns()}.txt"
        self.processes[name] = process = subprocess.Popen(
            command, cwd=self.folder, env={"LD_LIBRARY_PATH": f"{build}/src/library"},
            stdout=self.stack.enter_context(output.open("w")), stderr=subprocess.STDOUT)
        self.stack.callback(process.wait)
        self.stack.callback(process.terminate)
        return output

    def stop(self, name: str) -> None:
        if running := self.processes.get(name):
            if running.poll() is not None:
                self.faults.append(f"{name} ended by itself, with {running.returncode}")
            running.terminate()
            running.wait()

    def start(self, name: str, build: Path) -> None:
        self.stop(name)
        role = role_of(name)
        (self.folder / f"{name}.toml").write_text(self.configs[name])
        if role == "robot":
            command = ["stdbuf", "-oL", str(self.robots[build]), f"{name}.toml", "900", "0"]
            self.lives.setdefault(name, []).append(self.spawn(name, build, *command))
        else:
            self.spawn(name, build, build / "leash", role, f"{name}.toml")

    def order(self, build: Path, *words: str) -> str:
        return self.ask(build, "order", *words, "--why", "an upgrade", "--json", "--key",
                        "desk.key", "--relay", ",".join(self.addresses))

    def speeds(self, name: str) -> list[float]:
        return [speed for life in self.lives[name] for speed in speeds_in(life)]

    def move(self, start: Path, build: Path, order: list[str]) -> None:
        hold = json.loads(self.order(start, "hold", "--robots", ",".join(HELD), "--wait"))["id"]
        time.sleep(1)
        held = {name: len(self.speeds(name)) for name in HELD}
        for name in order:
            self.start(name, build)
            time.sleep(STEP_S)
        for name, since in held.items():
            speeds = self.speeds(name)[since:]
            print(f"{name}, held: {len(speeds)} speeds, the highest {max(speeds)}")
            if any(speeds):
                self.faults.append(f"{name} moved under the hold")
        self.order(build, "lift", hold)
        time.sleep(SETTLE_S)
        if not all(self.speeds(name)[-1] for name in HELD):
            self.faults.append(f"on {build}, a robot stood after the lift")
        status = json.loads(self.ask(build, "status", "--json", *self.addresses))
        robots = [relay["robots"] for relay in status["relays"]]
        if max(robots) < ROBOTS:
            self.faults.append(f"on {build}, the relays ended up with {robots} robots")

    def end_and_judge(self) -> None:
        robots = [name for name in self.configs if role_of(name) == "robot"]
        for name in reversed(self.configs):  # Robots go before their servers and their archive.
            self.stop(name)
        stands = [longest_stand_s(life) for name in robots if name not in HELD
                  for life in self.lives[name]]
        print(f"longest stands, s: {stands}")
        if max(stands) >= 2:
            self.faults.append("a robot stood")
        for name in robots:
            self.ask(self.new, "log", "verify", name)
            self.ask(self.new, "log", "verify", f"archive/{name}")
        self.ask(self.new, "audit", *robots)


def role_of(name: str) -> str:
    return name.partition("-")[0]


def speeds_in(output: Path) -> list[float]:
    """A robot prints its speed once a second."""
    return [float(speed) for speed in re.findall(r"to go, at (\S+) m/s", output.read_text())]


def longest_stand_s(output: Path) -> int:
    """From its first motion on."""
    speeds = speeds_in(output)
    if not speeds:
        raise SystemExit(f"a robot never ran: {output.read_text()}")
    since = list(itertools.dropwhile(lambda speed: speed == 0, speeds))
    stands = [len(list(run)) for moves, run in itertools.groupby(since, bool) if not moves]
    return max(stands, default=0) if since else len(speeds)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("old", type=lambda path: Path(path).resolve())
    parser.add_argument("new", type=lambda path: Path(path).resolve())
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--roles", help="whole roles in this order: all four, with commas")
    parser.add_argument("--back", action="store_true", help="then roll back, in the same order")
    flags = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        with contextlib.ExitStack() as stack:
            site = Site(Path(folder), flags.old, flags.new, stack)
            order = random.Random(flags.seed).sample(list(site.configs), len(site.configs))
            if flags.roles:
                roles: str = flags.roles
                order.sort(key=lambda name: roles.index(role_of(name)))
            print(*order, flush=True)
            time.sleep(SETTLE_S)
            site.move(flags.old, flags.new, order)
            if flags.back:
                site.move(flags.new, flags.old, order)
            site.end_and_judge()
        if site.faults:
            print(*site.faults, f"Kept in {shutil.copytree(folder, f'{folder}-kept')}", sep="\n")
    return int(bool(site.faults))


if __name__ == "__main__":
    raise SystemExit(main())
