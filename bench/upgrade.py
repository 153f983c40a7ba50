#!/usr/bin/env python3
"""Upgrades a running site on loopback, one node at a time, in a drawn order.

    bench/upgrade.py OLD_BUILD build --seed 1

Each build folder needs the targets `leash` and `leash_shared`. There are more relays than a server
links to, so that nodes which choose relays differently can miss each other. The exit status is 1 if
a robot stood for 2 s without being restarted, or the upgraded site did not end up on one relay.
"""

import argparse
import contextlib
import itertools
import json
import random
import re
import shutil
import socket
import subprocess
import tempfile
import time
from pathlib import Path

RELAYS, SERVERS, ROBOTS = 6, 4, 8
STEP_S = 4
SETTLE_S = 20


def free_port() -> int:
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return int(probe.getsockname()[1])


class Site:
    def __init__(self, folder: Path, old: Path, new: Path, stack: contextlib.ExitStack) -> None:
        self.new = new
        self.folder, self.stack = folder, stack
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.lives: list[Path] = []  # What each of the robots' processes printed.
        self.addresses = [f"127.0.0.1:{free_port()}" for _ in range(RELAYS)]
        self.run(old / "leash", "keys", "init", "keyring.toml")
        self.robots = {build: self.compile_robot(build) for build in (old, new)}
        seeds = f"relays = {self.addresses[:3]}\n"
        self.configs = {f"relay-{i}": f'{seeds}name = "relay-{i}"\naddress = "{address}"\n'
                                      f'listen = "{address}"\nkeyring = "keyring.toml"\n'
                        for i, address in enumerate(self.addresses)}
        for name in (f"server-{i}" for i in range(SERVERS)):
            port = free_port()
            self.spawn(f"model-{name}", old, old / "leash", "fake-model", "openpi", "--port",
                       str(port), "--set", "median_ms=100")
            self.configs[name] = (f'{seeds}key = "{name}.key"\nslots = 4\nhttp = "127.0.0.1:0"\n'
                                  f'model.url = "ws://127.0.0.1:{port}"\n'
                                  'model.instruction.warm_up = "drive to x=1 y=0"\n')
        for name in (f"robot-{i}" for i in range(ROBOTS)):
            self.configs[name] = (f'{seeds}key = "{name}.key"\n'
                                  f'log = {{folder = "{name}", keep_days = 1}}\n')
        for name, config in self.configs.items():
            (folder / f"{name}.toml").write_text(config)
            if (role := name.partition("-")[0]) != "relay":
                self.run(old / "leash", "keys", "issue", "keyring.toml", name, "--role", role)
            self.start(name, old)

    def run(self, *command: str | Path) -> None:
        subprocess.run(command, cwd=self.folder, check=True, stdout=subprocess.DEVNULL)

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

    def start(self, name: str, build: Path) -> None:
        if running := self.processes.get(name):
            running.terminate()
            running.wait()
        role = name.partition("-")[0]
        if role == "robot":
            if build == self.new:  # The changelog's step for pretend hardware.
                (self.folder / f"{name}.toml").write_text(
                    'hardware = "pretend"\n' + self.configs[name])
            command = [str(self.robots[build]), f"{name}.toml", "900", "0"]
            self.lives.append(self.spawn(name, build, *command))
        else:
            self.spawn(name, build, build / "leash", role, f"{name}.toml")


def longest_stand_s(output: Path) -> int:
    """From its first motion on. A robot prints its speed once a second."""
    speeds = [float(speed) for speed in re.findall(r"at (\S+) m/s", output.read_text())]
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
    parser.add_argument("--roles", help="whole roles in this order, such as robot,relay,server")
    flags = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        with contextlib.ExitStack() as stack:
            site = Site(Path(folder), flags.old, flags.new, stack)
            order = random.Random(flags.seed).sample(list(site.configs), len(site.configs))
            if flags.roles:
                roles: str = flags.roles
                order.sort(key=lambda name: roles.index(name.partition("-")[0]))
            time.sleep(SETTLE_S)
            for name in order:
                site.start(name, flags.new)
                time.sleep(STEP_S)
            time.sleep(SETTLE_S)
            status = subprocess.run([flags.new / "leash", "status", "--json", *site.addresses],
                                    capture_output=True, text=True, check=False).stdout
            for robot in range(ROBOTS):  # Before their servers go.
                site.processes[f"robot-{robot}"].terminate()
        robots = [relay["robots"] for relay in json.loads(status)["relays"]]
        stands = [longest_stand_s(life) for life in site.lives]
        if max(stands) >= 2:
            print("Kept in", shutil.copytree(folder, f"{folder}-kept"))
    print(*order, f"\nlongest stands, s: {stands}\nrobots at each relay: {robots}")
    return int(max(stands) >= 2 or max(robots) < ROBOTS)


if __name__ == "__main__":
    raise SystemExit(main())
