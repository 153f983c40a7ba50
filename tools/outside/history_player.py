"""What every history does: it strikes machines, runs commands on them, and records both."""

import contextlib
import json
import random
import shutil
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM
from typing import Any

from history_record import Event
from history_region import Deployment
from witness import now_us


def repeat(act: Callable[[random.Random], None], until: threading.Event, seed: str) -> None:
    rng = random.Random(seed)
    while not until.is_set():
        act(rng)


class Player:
    def __init__(self, region: Deployment) -> None:
        self.region, self.folder = region, region.folder
        self.addresses = region.machines.addresses
        self.lock, self.calm, self.over = threading.Lock(), threading.Event(), threading.Event()
        self.busy: set[str] = set()

    def start(self, seed: int) -> None:
        with self.event("start", began_us=self.region.began_us, seed=seed):
            for name in self.region.commands:
                if "." not in name:
                    shutil.copytree(self.folder / name, self.folder / "backups" / name / "0")
                self.region.boot(name)

    def now(self) -> float:
        return (now_us() - self.region.began_us) / 1e6

    @contextlib.contextmanager
    def event(self, kind: str, **facts: Any) -> Iterator[Event]:
        event = dict(kind=kind, began=self.now(), ended=None, **facts)
        yield event
        event["ended"] = self.now()
        with self.lock, (self.folder / "history.jsonl").open("a") as file:
            print(json.dumps(event), file=file)

    def run(self, machine: str, *command: str | Path) -> "subprocess.CompletedProcess[str]":
        return subprocess.run(self.region.machines.on(machine, *command), capture_output=True,
                              text=True, check=False)

    def ask(self, kind: str, *words: str | Path, machine: str = "desk", **facts: Any) -> Event:
        with self.event(kind, words=list(map(str, words)), **facts) as event:
            done = self.run(machine, self.region.leash.path, *words, "--json")
            event.update(status=done.returncode, said=json.loads(done.stdout or "null"),
                         errors=done.stderr)
        return event

    @contextlib.contextmanager
    def claim(self, *names: str) -> Iterator[bool]:
        with self.lock:
            mine = set() if self.busy & set(names) else set(names)
            self.busy |= mine
        yield bool(mine)
        with self.lock:
            self.busy -= mine

    def strike(self, name: str, how: str, for_s: float) -> None:
        process = self.region.running[name]
        with self.event("fault", how=how, victims=[name]) as event:
            if how == "cut":
                self.lose([pair for at in self.addresses[name]
                           for pair in ((at, "all"), ("all", at))], for_s)
            elif how == "pause":
                process.send_signal(SIGSTOP)
                time.sleep(for_s)
                process.send_signal(SIGCONT)
            else:
                event["status"] = self.region.end(name, SIGTERM if how == "end" else SIGKILL)
                if "." not in name:
                    self.change_disk(name, how)
                time.sleep(for_s)
                self.region.boot(name)

    def change_disk(self, machine: str, how: str) -> None:
        """An old disk is as the machine's last stop left it, and an empty one as installed."""
        disk, backups = self.folder / machine, self.folder / "backups" / machine
        copies = len(list(backups.iterdir()))
        shutil.copytree(disk, backups / str(copies))
        if "disk" in how:
            shutil.rmtree(disk)
            shutil.copytree(backups / str(copies - 1 if how == "old disk" else 0), disk)

    def lose(self, paths: list[tuple[str, str]], for_s: float) -> None:
        with self.region.machines.losing(paths):
            time.sleep(for_s)
