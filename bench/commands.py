#!/usr/bin/python3
"""Times an estate's commands against real processes, and the commands of its record.

    bench/commands.py fleet --sites 1                            # small
    bench/commands.py fleet --sites 100 --hubs 6 --keys 10000    # large: about 12 cores
    bench/commands.py bucket --robots 50                         # so many robot-days

A build needs the targets `installable`, `library_robot` and `log_day`. `fleet` has four driving
robots at each site. Both use what the tests install from conda-forge.
"""

import argparse
import contextlib
import json
import math
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from questions import SPAN, write_day
from runs import FOLDERS, LEASH, ROOT

sys.path.append(str(ROOT / "build/python"))
import leash  # noqa: E402

ROBOTS = ["r0", "r1", "r2", "r3"]


class Bench(contextlib.ExitStack):
    def __init__(self) -> None:
        super().__init__()
        self.times: dict[str, list[float]] = defaultdict(list)
        FOLDERS.mkdir(parents=True, exist_ok=True)
        self.enter_context(contextlib.chdir(
            self.enter_context(tempfile.TemporaryDirectory(dir=FOLDERS))))

    @contextlib.contextmanager
    def timing(self, what: str) -> Iterator[None]:
        began = time.monotonic()
        yield
        self.times[what].append(time.monotonic() - began)

    def run(self, what: str, *words: object, exits: tuple[int, ...] = (0,)) -> str:
        with self.timing(what):
            done = subprocess.run([*map(str, words)], capture_output=True, text=True)
        if done.returncode not in exits:
            raise SystemExit(f"{what} exited with {done.returncode}: {done.stderr[-500:]}")
        return done.stdout

    def start(self, *words: object) -> subprocess.Popen[str]:
        process = self.enter_context(subprocess.Popen(
            [*map(str, words)], text=True, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL))
        self.callback(process.kill)
        return process

    def node(self, kind: str, name: str, config: str) -> subprocess.Popen[str]:
        Path(f"{name}.toml").write_text(config)
        return self.start(LEASH, kind, f"{name}.toml")


def first_line(process: subprocess.Popen[str]) -> str:
    assert process.stdout
    return process.stdout.readline().strip()


def wait_until(is_so: Callable[[], object]) -> None:
    ends = time.monotonic() + 300
    while not is_so():
        if time.monotonic() > ends:
            raise SystemExit("a wait took five minutes")
        time.sleep(0.05)


def conda(name: str, *packages: str) -> Path:
    folder = ROOT / "build-checks" / name
    subprocess.run([ROOT / "tools/conda-env", folder, *packages], check=True, capture_output=True)
    return folder / "bin"


def start_estate(bench: Bench, given: argparse.Namespace, hubs: list[str]) -> None:
    def keys(*words: object) -> None:
        bench.run("", LEASH, "keys", *words)

    keys("estate", "estate.toml", *(f"--hub={hub}" for hub in hubs))
    keys("init", "zone.toml")
    keys("issue", "estate.toml", "vendor", "--role", "operator")
    for site in range(given.sites):
        keys("customer", "estate.toml", f"c{site}", *ROBOTS)
    for site in range((given.keys - 5 * given.sites) // 500):
        keys("customer", "estate.toml", f"off{site}", *(f"r{i}" for i in range(499)))
    for i, hub in enumerate(hubs):
        bench.node("relay", f"hub{i}", f'name = "hub{i}"\naddress = "{hub}"\nlisten = "{hub}"\n'
                   f'relays = {hubs}\nkeyring = "zone.toml"\nestate = "estate.toml"\n')
    for i in range(math.ceil(given.sites / 12)):
        url = first_line(bench.start(LEASH, "fake-model", "openpi", "--port", 0))
        keys("issue", "zone.toml", f"gpu{i}", "--role", "server")
        bench.node("server", f"gpu{i}", f'key = "gpu{i}.key"\nrelays = {hubs}\nslots = 50\n'
                   f'[model]\nurl = "{url}"\noutput = {{ kind = "velocities", step_ms = 100 }}\n'
                   'image = { width = 16, height = 16, fit = "stretch" }\n')
    for name in (f"c{site}/{robot}" for site in range(given.sites) for robot in ROBOTS):
        Path(f"{name}.toml").write_text(
            f'key = "{Path(name).name}.key"\nrelays = {hubs}\nhardware = "pretend"\n[log]\n'
            f'folder = "../logs/{name}"\nkeep_days = 1\n'
            "[limits]\nbase_timeout_ms = 40\nexpire_after_ms = 1500\n")
        bench.start(ROOT / "build/bench/robot_cost/library_robot", f"{name}.toml")
    time.sleep(15)


def time_orders(bench: Bench, hub: str) -> None:
    for who, key in {"customer": "c0/operator.key", "vendor": "vendor.key"}.items():
        flags = "--key", key, "--relay", hub, "--json"
        order = json.loads(bench.run(f"order hold --wait, {who}", LEASH, "order", "hold", "--all",
                                     "--why", "bench", "--wait", *flags))
        bench.run(f"order list, {who}", LEASH, "order", "list", *flags)
        bench.run(f"order lift, {who}", LEASH, "order", "lift", order["id"], *flags)
    bench.run("status, vendor", LEASH, "status", hub, exits=(0, 4))
    bench.run("status, customer", LEASH, "status", hub, "--key", "c0/operator.key", exits=(0, 4))


def time_desks(bench: Bench, hub: str) -> None:
    flags = "--key", "vendor.key", "--relay", hub
    bench.run("look", LEASH, "look", "c0/r0", "--out", "now.jpg", *flags)
    with bench.timing("desk, until its page"):
        page = bench.start(LEASH, "desk", *flags)
        url = next(word for word in first_line(page).split() if word.startswith("http"))
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url).read()
    page.kill()
    with leash.Desk("vendor.key", [hub]) as desk:
        with bench.timing("Desk.queue"):
            desk.queue()
        with bench.timing("Desk.watch and picture"):
            desk.watch("c0/r1")
            desk.picture()
        with bench.timing("Desk.take"):
            desk.take(why="bench")
        with bench.timing("Desk.hand_back"):
            desk.hand_back()


def fleet(bench: Bench, given: argparse.Namespace) -> None:
    python = conda("tables", "python-duckdb=1.5.1", "pandas=3.0.6", "pyarrow=25.0.0",
                   "pillow=12.3.0") / "python"
    with Bench() as nodes:
        hubs = [f"127.0.0.1:{given.port + i}" for i in range(given.hubs)]
        start_estate(nodes, given, hubs)
        for new in ("new0", "new1", "new2"):
            bench.run("keys customer", LEASH, "keys", "customer", "estate.toml", new, *ROBOTS)
            bench.run("keys revoke, a robot", LEASH, "keys", "revoke", "estate.toml", f"{new}/r0")
            bench.run("keys revoke, a site", LEASH, "keys", "revoke", "estate.toml", f"{new}/")
            time_orders(bench, hubs[0])
            time_desks(bench, hubs[0])
            time.sleep(2)
        bench.run("order record", LEASH, "order", "record", 4, "--all", "--why", "bench",
                  "--key", "vendor.key", "--relay", hubs[0])
        time.sleep(20)
        shutil.move("logs", "../" + (logs := f"{Path.cwd().name}-logs"))
    bench.callback(shutil.rmtree, FOLDERS / logs)
    print(bench.run("training_table.py", sys.executable, ROOT / "examples/training_table.py", "set",
                    FOLDERS / logs, "--leash", LEASH),
          bench.run("lerobot_dataset.py", python, ROOT / "examples/lerobot_dataset.py", "set",
                    "lerobot"), sep="", end="")


def bucket(bench: Bench, given: argparse.Namespace) -> None:
    def sizes(top: str) -> dict[Path, int]:
        return {file.relative_to(top): file.stat().st_size
                for file in Path(top).glob("*/*/*.leashlog")}

    def count(name: str) -> int:
        return len(list(Path("archive").glob(f"*/*/{name}")))

    def has_all() -> bool:
        """The archive sends the oldest first."""
        shutil.rmtree("end", ignore_errors=True)
        bench.run("", LEASH, "log", "fetch", "archive.toml", "end",
                  "--from", "2026-03-10T14:02:00Z", exits=(0, 2, 3))
        return set({file.parent: file for file in sorted(written)}.values()) <= set(sizes("end"))

    ports = [f"-{name}.port{grpc}" for name in ("s3", "master", "volume", "filer")
             for grpc in ("", ".grpc")]
    Path("store").mkdir()
    Path("store.json").write_text(json.dumps({"identities": [{
        "name": "a", "actions": ["Admin"],
        "credentials": [{"accessKey": "a", "secretKey": "b"}]}]}))
    bench.start(conda("seaweedfs", "seaweedfs=4.18") / "weed", "server", "-dir=store", "-s3",
                "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-volume.max=100",
                "-master.volumeSizeLimitMB=1024", "-s3.port.iceberg=0", "-s3.config=store.json",
                "-master.electionTimeout=200ms",
                "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock",
                *(f"{flag}={given.port + i}" for i, flag in enumerate(ports)))
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda number: write_day(Path("archive"), number), range(given.robots)))
    written, url = sizes("archive"), f"http://127.0.0.1:{given.port}/logs"
    put = ["curl", "-s", "--noproxy", "*", "-m20", "-XPUT", "--aws-sigv4", "aws:amz:us-east-1:s3",
           "-ua:b", "-Hx-amz-content-sha256:UNSIGNED-PAYLOAD", "-o/dev/null", "-w%{http_code}"]
    wait_until(lambda: subprocess.run([*put, url, "-o/dev/null", url + "/up"],
                                      capture_output=True).stdout.endswith(b"200"))
    bench.run("", LEASH, "keys", "init", "keyring.toml")
    Path("login").write_text("[default]\naws_access_key_id = a\naws_secret_access_key = b\n")
    config = (f'folder = "archive"\nkeyring = "keyring.toml"\nlisten = "127.0.0.1:{given.port + 8}"'
              f'\nrelays = ["127.0.0.1:{given.port + 9}"]\n'
              f'[bucket]\nurl = "{url}/yard"\ncredentials = "login"\n')
    archive = bench.node("archive", "archive", config)
    wait_until(has_all)
    for turn in range(3):
        archive.kill()
        archive.wait()
        shutil.rmtree("archive")
        with bench.timing("restore"):
            archive = bench.node("archive", "archive", config)
            wait_until(lambda: count("bucket.restored") == given.robots)
        bench.run("log fetch, all", LEASH, "log", "fetch", "archive.toml", "all")
        if not written == sizes("archive") == sizes("all"):
            raise SystemExit("some segments did not come back")
        bench.run("log fetch, all, 5 min", LEASH, "log", "fetch", "archive.toml", f"a{turn}", *SPAN)
        bench.run("log fetch, one, 5 min", LEASH, "log", "fetch", "archive.toml", f"b{turn}", "s0",
                  *SPAN)
        bench.run("log export --tasks", LEASH, "log", "export", "all", "--tasks", "tasks.csv")
        shutil.rmtree("all")
    bench.run("log verify", LEASH, "log", "verify", "archive")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("part", choices=["fleet", "bucket"])
    for flag, usual in {"sites": 1, "hubs": 2, "keys": 0, "robots": 1, "port": 7300}.items():
        parser.add_argument(f"--{flag}", type=int, default=usual)
    given = parser.parse_args()
    with Bench() as bench:
        try:
            (fleet if given.part == "fleet" else bucket)(bench, given)
        finally:
            for what, times in bench.times.items():
                if what:
                    print(f"{what}: {statistics.median(times):.2f} s, at worst {max(times):.2f}")


if __name__ == "__main__":
    main()
