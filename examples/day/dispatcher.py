"""A small day in a warehouse, on a cluster of real processes. See docs/tasks.md."""

import argparse
import itertools
import os
import queue
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path

from cluster import Cluster

PICKERS = [f"picker-{number}" for number in range(10)]
RUSHED, IN_THE_AISLE, CANARY = PICKERS[:3]
PATIENCE_S = 300


class Dispatcher:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.began = time.monotonic()
        self.open_tasks: dict[str, list[str]] = {picker: [] for picker in PICKERS}
        self.news: list[list[str]] = []  # Heard, and not yet waited for.
        self.errands = itertools.cycle([(1.5, 1.0), (4.0, 1.0)])

    def say(self, text: str) -> None:
        print(f"{time.monotonic() - self.began:5.1f} s  {text}", flush=True)

    def hand_out(self, picker: str, **waypoints: tuple[float, float]) -> None:
        for task, (x, y) in waypoints.items():
            self.open_tasks[picker].append(task)
            self.cluster.tell(picker, f"go {task} {x} {y}")

    def listen(self) -> None:
        try:
            picker, what, *rest = words = self.cluster.heard.get(timeout=PATIENCE_S)
        except queue.Empty:
            raise RuntimeError(f"no robot reports; still open: {self.open_tasks}") from None
        if what == "done" and self.open_tasks[picker].pop(0) != rest[0]:
            raise RuntimeError(f"{picker} finished {rest[0]} out of order")
        self.news.append(words)

    def wait_for(self, *start: str) -> list[str]:
        """The rest of the first report that starts with these words."""
        while True:
            for words in self.news:
                if words[:len(start)] == list(start):
                    self.news.remove(words)
                    return words[len(start):]
            self.listen()

    def keep_busy_until(self, picker: str, version: str) -> None:
        """Sends it to and fro until that version finishes a task."""
        for place in itertools.islice(self.errands, 10):
            self.hand_out(picker, errand=place)
            if self.wait_for(picker, "done", "errand") == [version]:
                return
        raise RuntimeError(f"{version} finished none of {picker}'s last ten tasks")

    def run_day(self) -> None:
        tell = self.cluster.tell
        tell(IN_THE_AISLE, "zone 1.0 1.5 0.3")
        for picker in PICKERS:
            self.hand_out(picker, shelf=(1.5, 0), aisle=(3, 0), dock=(4, 1))
        for task in ("shelf", "aisle", "dock"):
            tell(RUSHED, f"rush {task} 8")
        self.say(f"each of {len(PICKERS)} robots has three chained tasks; {RUSHED}'s are rushed")

        self.wait_for(RUSHED, "done", "dock")
        behind = sum(1 for tasks in self.open_tasks.values() if tasks)
        self.say(f"{RUSHED} is done, ahead of {behind} others")

        fastest = float(self.wait_for(IN_THE_AISLE, "zone")[0])
        self.say(f"{IN_THE_AISLE} crossed the slow zone at up to {fastest:.2f} m/s")
        if not 0 < fastest <= 0.3:
            raise RuntimeError("the zone's limit is 0.3 m/s")

        while any(self.open_tasks.values()):
            self.listen()
        self.say("all 30 tasks are done")

        self.cluster.add_server("gpu-canary", "nav-2", slots=2)
        tell(CANARY, "model nav-2 nav-1")
        self.keep_busy_until(CANARY, "nav-2")
        self.say(f"{CANARY}, a tenth of the fleet, drives on nav-2")
        self.cluster.stop("gpu-canary")
        self.keep_busy_until(CANARY, "nav-1")
        self.say(f"the canary server has stopped, and {CANARY} drives on its fallback")
        tell(CANARY, "model nav-1")
        self.keep_busy_until(CANARY, "nav-1")
        self.say(f"{CANARY} is pinned to nav-1 again")
        strays = [words for words in self.news if "nav-2" in words and words[0] != CANARY]
        if strays:
            raise RuntimeError(f"nav-2 planned for others: {strays}")


def program(name: str) -> str:
    if found := shutil.which(name):
        return os.path.abspath(found)
    raise argparse.ArgumentTypeError(f"there is no program {name}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--leash", type=program, default="leash")
    parser.add_argument("--robot", type=program, default="build/day-robot")
    parser.add_argument("--out", type=Path, help="a new folder for configs, messages and logs")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # So that the cluster ends too.
    with tempfile.TemporaryDirectory() as scratch:
        folder = arguments.out or Path(scratch) / "day"
        folder.mkdir(parents=True)
        cluster = Cluster(arguments.leash, folder)
        try:
            cluster.add_relays()
            cluster.add_server("gpu-1", "nav-1", slots=2)
            for picker in PICKERS:
                cluster.add_robot(picker, arguments.robot)
            Dispatcher(cluster).run_day()
            for name in reversed(list(cluster.nodes)):
                cluster.stop(name)
            print(cluster.run("audit", "logs"), end="")
        finally:
            cluster.kill()
    return 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (RuntimeError, OSError) as error:
        sys.exit(f"dispatcher: {error}")
