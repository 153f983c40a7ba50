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
RUSHED, IN_THE_AISLE, CANARY, DIVERTED, GIVING_WAY, CRASHING = PICKERS[:6]
PATIENCE_S = 300

Place = tuple[float, float]


def expect(holds: bool, complaint: str) -> None:
    if not holds:
        raise RuntimeError(complaint)


class Dispatcher:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.began = time.monotonic()
        # In the order in which they are to be done.
        self.open_tasks: dict[str, dict[str, Place]] = {picker: {} for picker in PICKERS}
        self.boots: dict[str, str] = {}
        self.news: list[list[str]] = []  # Heard, and not yet waited for.
        self.errands = itertools.cycle([(1.5, 1.0), (4.0, 1.0)])

    def say(self, text: str) -> None:
        print(f"{time.monotonic() - self.began:5.1f} s  {text}", flush=True)

    def hand_out(self, picker: str, **waypoints: Place) -> None:
        self.open_tasks[picker] |= waypoints
        for task, (x, y) in waypoints.items():
            self.cluster.tell(picker, f"go {task} {x} {y}")

    def listen(self) -> None:
        try:
            picker, what, *rest = words = self.cluster.heard.get(timeout=PATIENCE_S)
        except queue.Empty:
            raise RuntimeError(f"no robot reports; still open: {self.open_tasks}") from None
        tasks = self.open_tasks[picker]
        if what == "done":
            expect([rest[0]] == list(tasks)[:1], f"{picker} finished {rest[0]} out of order")
        if what in ("done", "cancelled", "dropped", "refused"):
            expect(tasks.pop(rest[0], None) is not None, f"{picker} ended {rest[0]} twice")
        if what == "boot":
            if self.boots.setdefault(picker, rest[0]) != rest[0]:
                self.boots[picker] = rest[0]
                self.say(f"{picker} has restarted, so it gets {len(tasks)} lost tasks again")
                self.hand_out(picker, **tasks)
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

    def wait_until_it_is(self, picker: str, state: str, moving: bool) -> list[str]:
        """Its tasks, by its own account."""
        for _ in range(10 * PATIENCE_S):
            self.cluster.tell(picker, "report")
            its_state, speed, *tasks = self.wait_for(picker, "report")
            if its_state == state and (float(speed) > 0) == moving:
                return tasks
            time.sleep(0.1)
        raise RuntimeError(f"{picker} is never {state}")

    def share_a_short_pool(self) -> None:
        tell = self.cluster.tell
        for picker in PICKERS:
            self.wait_for(picker, "boot")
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
        expect(0 < fastest <= 0.3, "the zone's limit is 0.3 m/s")

        self.finish_all()
        self.say("all 30 tasks are done")

    def finish_all(self) -> None:
        while any(self.open_tasks.values()):
            self.listen()

    def change_plans(self) -> None:
        tell = self.cluster.tell
        self.hand_out(DIVERTED, bin=(7, 1), bay=(7, 4), gate=(8, 1))
        self.wait_until_it_is(DIVERTED, "driving", moving=True)
        tell(DIVERTED, "urgent spill 5 2")
        self.open_tasks[DIVERTED] = {"spill": (5, 2)} | self.open_tasks[DIVERTED]
        tell(DIVERTED, "cancel bay")
        self.wait_for(DIVERTED, "cancelled", "bay")
        tasks = self.wait_until_it_is(DIVERTED, "driving", moving=True)
        expect(tasks == ["spill", "bin", "gate"], f"{DIVERTED} has {tasks}")
        self.say(f"{DIVERTED} has an urgent task and one cancelled, and now has {', '.join(tasks)}")

        self.hand_out(GIVING_WAY, bin=(8, 1))
        self.wait_until_it_is(GIVING_WAY, "driving", moving=True)
        tell(GIVING_WAY, "hold")
        self.wait_until_it_is(GIVING_WAY, "held", moving=False)
        self.say(f"{GIVING_WAY} gives way")
        self.expect_no_alarm()
        tell(GIVING_WAY, "release")

        self.hand_out(CRASHING, bin=(2, 1), gate=(3, 1))
        self.wait_until_it_is(CRASHING, "driving", moving=True)
        self.cluster.kill(CRASHING)
        self.cluster.start_robot(CRASHING)
        self.finish_all()
        self.say("those tasks are done too")

    def try_a_model(self) -> None:
        tell = self.cluster.tell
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
        expect(not strays, f"nav-2 planned for others: {strays}")

    def end_the_shift(self) -> None:
        self.hand_out(DIVERTED, yard=(90, 0))
        self.wait_until_it_is(DIVERTED, "driving", moving=True)
        for picker in PICKERS:
            self.cluster.stop(picker)
        self.wait_for(DIVERTED, "dropped", "yard")
        self.say(f"all have signed off, {DIVERTED} with a task unfinished")
        self.expect_no_alarm()

    def expect_no_alarm(self) -> None:
        time.sleep(3)  # By then a silent robot counts as unheard.
        status = self.cluster.status()
        with open(self.cluster.folder / "status.txt", "a") as record:
            record.write(status)
        expect("FAULT" not in status, f"normal work raised an alarm:\n{status}")


def program(name: str) -> str:
    if found := shutil.which(name):
        return os.path.abspath(found)
    raise argparse.ArgumentTypeError(f"there is no program {name}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--leash", type=program, default="leash")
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
                cluster.add_robot(picker)
            dispatcher = Dispatcher(cluster)
            dispatcher.share_a_short_pool()
            dispatcher.change_plans()
            dispatcher.try_a_model()
            dispatcher.end_the_shift()
            for name in reversed(list(cluster.nodes)):
                cluster.stop(name)
            print(cluster.run("audit", "logs"), end="")
        finally:
            for name in list(cluster.nodes):
                cluster.kill(name)
    return 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (RuntimeError, OSError) as error:
        sys.exit(f"dispatcher: {error}")
