#!/usr/bin/env python3
"""Times a hold, from the start of its command until each robot's first tick under it.

    bench/hold.py real --robots 400    # processes on this machine; each takes about 1% of a core
    bench/hold.py region --tenth       # in the simulator, with the operator in the farthest zone

The times come from the robots' logs, so they include up to 20 ms of waiting for that tick.
"""

import argparse
import contextlib
import json
import math
import os
import re
import subprocess
import tempfile
import time
from datetime import datetime
from pathlib import Path

import region

BUILD = Path(__file__).resolve().parent.parent / "build"
TICK_S = 0.02
SIMULATED_AT_S = 8


def leash(folder: Path, *words: object, check: bool = True) -> str:
    return subprocess.run([BUILD / "leash", *map(str, words)], cwd=folder, check=check, text=True,
                          stdout=subprocess.PIPE, env=os.environ | {"TZ": "UTC"}).stdout


def holds_in(log: Path) -> dict[str, float]:
    """By each order's id, the wall clock of the first tick under it."""
    found = re.findall(r"^([\d-]+.[\d:.]+).* under order (.*)",
                       leash(log, "log", "show", log, check=False), re.M)
    return {order: datetime.fromisoformat(at + "+00:00").timestamp() + TICK_S
            for at, orders in reversed(found) for order in re.findall(r"(\S+): hold", orders)}


def report(what: str, delays: list[float]) -> None:
    delays.sort()
    half, most, last = (1e3 * delays[math.ceil(share * len(delays)) - 1] for share in (.5, .99, 1))
    print(f"{what}: half of {len(delays)} robots by {half:.0f} ms, 99% by {most:.0f} ms, "
          f"all by {last:.0f} ms")


def simulate(folder: Path, tenth: bool, seed: int) -> None:
    text = region.scenario(tenth=tenth, seed=seed)
    text = re.sub(r"warmup_s.*\nduration_s.*", f"warmup_s = {SIMULATED_AT_S}\nduration_s = 3", text)
    text = text.replace("[[robots]]\n", "[[robots]]\nclock_offset_ms = 0\nclock_drift_ppm = 0\n")
    (folder / "region.toml").write_text(
        f'{text}\n[[orders]]\nverb = "hold"\nat_s = {SIMULATED_AT_S}\nplace = "cloud"\n')
    leash(folder, "sim", "region.toml", "--out", "out")
    # Simulated wall clocks start on a whole minute.
    report("simulated", [min((at % 60 - SIMULATED_AT_S for at in holds_in(log).values()),
                             default=math.inf) for log in folder.glob("out/logs/*/0")])


def run(folder: Path, robots: int, port: int, holds: int) -> None:
    relays = [f"127.0.0.1:{port + i}" for i in range(3)]
    desk = ["--key", "desk.key", "--relay", relays[0], "--json"]
    began = {}
    with contextlib.ExitStack() as running:
        def start(name: str, config: str, *command: object) -> subprocess.Popen[str]:
            (folder / f"{name}.toml").write_text(config)
            process = running.enter_context(subprocess.Popen(
                [*map(str, command), f"{name}.toml"], cwd=folder, text=True,
                stdout=subprocess.PIPE, stderr=subprocess.DEVNULL))
            running.callback(process.kill)
            return process

        def key_for(name: str, role: str) -> str:
            leash(folder, "keys", "issue", "keyring.toml", name, "--role", role)
            return f'key = "{name}.key"\nrelays = {relays}\n'

        leash(folder, "keys", "init", "keyring.toml")
        key_for("desk", "operator")
        for i, address in enumerate(relays):
            start(f"relay-{i}", f'name = "relay-{i}"\naddress = "{address}"\nlisten = "{address}"\n'
                  f'keyring = "keyring.toml"\nrelays = {relays}\n', BUILD / "leash", "relay")
        for i in range(math.ceil(robots / 100)):
            model = start(f"model-{i}", "", BUILD / "leash", "fake-model", "openpi", "--port", 0,
                          "--scenario")
            assert model.stdout
            start(f"gpu-{i}", key_for(f"gpu-{i}", "server") + 'slots = 50\n[model]\n'
                  f'url = "{model.stdout.readline().strip()}"\n'
                  'output = { kind = "velocities", step_ms = 100 }\n'
                  'image = { width = 16, height = 16, fit = "stretch" }\n',
                  BUILD / "leash", "server")
        for i, key in enumerate([key_for(f"picker-{i}", "robot") for i in range(robots)]):
            start(f"picker-{i}", f'{key}hardware = "pretend"\n[log]\nfolder = "logs/{i}"\n'
                  "keep_days = 1\nimages_mb = 0\n[limits]\nbase_timeout_ms = 40\n"
                  "expire_after_ms = 1500\n", BUILD / "bench/robot_cost/library_robot")
        time.sleep(5)
        for _ in range(holds):
            now = time.time()
            order = json.loads(leash(folder, "order", "hold", "--all", "--why", "bench", *desk))
            began[order["id"]] = now, time.time() - now
            time.sleep(2)
            leash(folder, "order", "lift", order["id"], *desk)
            time.sleep(2)
        status = json.loads(leash(folder, "status", *relays, "--json", check=False))
        print(f"between holds, the fleet drove {status['metres_per_s']} m/s")
    logs = [holds_in(folder / f"logs/{i}") for i in range(robots)]
    for name, (at, took) in began.items():
        report(f"durable after {1e3 * took:.0f} ms", [log.get(name, math.inf) - at for log in logs])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("world", choices=["real", "region"])
    parser.add_argument("--robots", type=int, default=400)
    parser.add_argument("--holds", type=int, default=5)
    parser.add_argument("--port", type=int, default=7300, help="the first of three")
    parser.add_argument("--tenth", action="store_true")
    parser.add_argument("--seed", type=int, default=1)
    given = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        if given.world == "real":
            run(Path(folder), given.robots, given.port, given.holds)
        else:
            simulate(Path(folder), given.tenth, given.seed)


if __name__ == "__main__":
    main()
