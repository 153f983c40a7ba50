#!/usr/bin/env python3
"""Times a hold of a whole region: real relays and parked robots, as processes on loopback.

    TMPDIR=/dev/shm unshare -rn sh -c 'ip link set lo up && bench/hold_sites.py build'

A build needs the targets `leash` and `library_robot`. Each site has one relay. With several
builds, each runs in turn on the same keys. The bytes are all of loopback's, so give it a network of
its own. 400 sites with two robots each keep about ten cores busy.
"""

import argparse
import contextlib
import json
import math
import re
import resource
import subprocess
import tempfile
import time
from pathlib import Path

from hold import holds_in, leash, report


def issue_keys(folder: Path, addresses: list[str], robots: int) -> None:
    (folder / "region").mkdir()
    for site in range(len(addresses)):
        leash(folder, "keys", "init", f"region/site-{site}.toml")
    for site, address in enumerate(addresses):
        leash(folder, "keys", "site", f"region/site-{site}.toml", "--relay", address,
              "--planned-slots", 2)
    for site in range(len(addresses) if robots else 0):
        leash(folder, "keys", "issue", f"region/site-{site}.toml", "--role", "robot",
              *(f"picker-{site}-{i}" for i in range(robots)))
    leash(folder, "keys", "issue", "region", "desk", "--role", "operator")


def bytes_on_loopback() -> int:
    return int(re.findall(r"lo:\s*(\d+)", Path("/proc/net/dev").read_text())[0])


def cpu_s_of_children() -> float:
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])


def run(build: Path, keys: Path, folder: Path, addresses: list[str], robots: int,
        holds: int) -> None:
    began: dict[str, float] = {}
    with contextlib.ExitStack() as running:
        def start(name: str, config: str, *command: object) -> None:
            (folder / f"{name}.toml").write_text(config)
            running.callback(running.enter_context(subprocess.Popen(
                [*map(str, command), f"{name}.toml"], cwd=folder, stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL)).kill)

        def order(*words: str) -> str:
            at, cpu_s, sent = time.time(), cpu_s_of_children(), bytes_on_loopback()
            done = subprocess.run([build / "leash", "order", *words, "--json", "--key",
                                   keys / "desk.key"], capture_output=True, text=True)
            print(f"{words[0]}: exit {done.returncode} after {time.time() - at:.2f} s, "
                  f"{cpu_s_of_children() - cpu_s:.2f} s of processor, "
                  f"{(bytes_on_loopback() - sent) / 1e6:.1f} MB", flush=True)
            name: str = json.loads(done.stdout)["id"]
            began.setdefault(name, at)
            time.sleep(3)
            return name

        for site, address in enumerate(addresses):
            start(f"relay-{site}", f'name = "relay-{site}"\naddress = "{address}"\n'
                  f'listen = "{address}"\nkeyring = "{keys}/region/site-{site}.toml"\n'
                  f'orders_folder = "{folder}"\n', build / "leash", "relay")
            for name in (f"picker-{site}-{i}" for i in range(robots)):
                start(name, f'key = "{keys}/{name}.key"\nrelays = ["{address}"]\n'
                      f'hardware = "pretend"\n[log]\nfolder = "logs/{name}"\nkeep_days = 1\n'
                      "images_mb = 0\n[limits]\nbase_timeout_ms = 40\n",
                      build / "bench/robot_cost/library_robot")
        time.sleep(10)
        for _ in range(holds):
            # A lone relay with no server takes no lift, so the holds pile up.
            order("hold", "--all", "--why", "bench", "--wait")
    logs = [holds_in(log) for log in folder.glob("logs/*[0-9]")]
    for name, at in began.items() if logs else ():
        report(name, [log.get(name, math.inf) - at for log in logs])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("builds", nargs="+", type=lambda text: Path(text).resolve())
    parser.add_argument("--sites", type=int, default=400)
    parser.add_argument("--robots", type=int, default=2, help="at each site")
    parser.add_argument("--holds", type=int, default=3)
    parser.add_argument("--port", type=int, default=7300, help="the first site's")
    given = parser.parse_args()
    addresses = [f"127.0.0.1:{given.port + site}" for site in range(given.sites)]
    with tempfile.TemporaryDirectory() as keys:
        issue_keys(Path(keys), addresses, given.robots)
        for build in given.builds:
            print(build)
            with tempfile.TemporaryDirectory() as folder:
                run(build, Path(keys), Path(folder), addresses, given.robots, given.holds)


if __name__ == "__main__":
    main()
