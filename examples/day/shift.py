"""A small day in a warehouse, on a cluster of real processes. See docs/tasks.md.

The control room acts only by orders, and learns only from `leash status` and the robots' logs.
"""

import argparse
import csv
import json
import os
import shutil
import signal
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import leash
from cluster import Cluster
from robot import CANARY, CRASHING, DIVERTED, GIVING_WAY, IN_THE_AISLE, MORNING, PICKERS, RUSHED

PATIENCE_S = 300
WET_FROM_X, WET_TO_X, WET_SPEED = 1.0, 1.5, 0.3
BRAKING_ROOM_M = 0.5

Robots = dict[str, dict[str, Any]]


def expect(holds: bool, complaint: str) -> None:
    if not holds:
        raise RuntimeError(complaint)


def has_morning_work(robot: dict[str, Any]) -> bool:
    return bool(robot["instruction"].removeprefix("drive to ") in MORNING.values())


class ControlRoom:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.orders = leash.Operator(cluster.add_operator("day-shift"), cluster.relays)
        self.began = time.monotonic()

    def say(self, text: str) -> None:
        print(f"{time.monotonic() - self.began:5.1f} s  {text}", flush=True)

    def wait_until(self, what: str, holds: Callable[[Robots], object]) -> Robots:
        """Once every robot has reported."""
        give_up = time.monotonic() + PATIENCE_S
        while time.monotonic() < give_up:
            status = json.loads(self.cluster.status("--json", "--all") or "{}")
            robots = {one["name"]: one for one in status.get("all_robots", []) if one["build"]}
            if len(robots) == len(PICKERS) and holds(robots):
                self.say(what)
                return robots
            time.sleep(0.3)
        raise RuntimeError(f"it never came about that {what}:\n{self.cluster.status()}")

    def see_it_drive(self, picker: str, what: str) -> None:
        start = self.wait_until(f"watching {picker}", bool)[picker]["driven_m"]
        self.wait_until(what, lambda robots: robots[picker]["driven_m"] > start + 3)

    def open_the_floor(self) -> None:
        closed = self.orders.hold(all=True, why="the shift has not begun")
        self.orders.model("nav-1", force=True, all=True, why="the model in production")
        wet = self.orders.limit(WET_SPEED, robots=[IN_THE_AISLE], why="wet floor",
                                area=[WET_FROM_X - BRAKING_ROOM_M, -1, WET_TO_X, 1])
        for picker in PICKERS:
            self.cluster.add_robot(picker)
        self.wait_until(f"{len(PICKERS)} robots have started under a hold, with three tasks each",
                        lambda robots: all(one["state"] == "held" for one in robots.values()))
        self.orders.lift(closed["id"], why="the shift begins")

        self.wait_until(f"{GIVING_WAY} gives way",
                        lambda robots: "in traffic" in (robots[GIVING_WAY]["pause"] or ""))
        self.expect_no_alarm()
        self.wait_until(f"{RUSHED}, whose tasks are rushed, is done",
                        lambda robots: not has_morning_work(robots[RUSHED]))
        self.wait_until("all 30 tasks are done",
                        lambda robots: not any(map(has_morning_work, robots.values())))
        self.orders.lift(wet["id"], why="dry again")

    def hold_a_drill(self) -> None:
        drill = self.orders.hold(all=True, why="fire drill", wait=True)
        self.say(f"{len(drill['obeying'])} robots stand for a drill")
        boot = self.wait_until(f"{CRASHING} and both relays crash", bool)[CRASHING]["boot"]
        for name in (CRASHING, "relay-a", "relay-b"):
            self.cluster.kill(name)
        self.cluster.add_relays()
        self.cluster.start_robot(CRASHING)
        back = self.wait_until("they are back", lambda robots: robots[CRASHING]["boot"] != boot)
        robot = back[CRASHING]
        expect(robot["driven_m"] == 0 and "fire drill" in robot["restraints"], "a hold was lost")
        self.orders.lift(drill["id"], why="all are back inside")
        self.see_it_drive(CRASHING, "the drill is over")

    def try_a_model(self) -> None:
        self.cluster.add_server("gpu-canary", "nav-2", slots=2)
        self.wait_until("nav-2 has a server", lambda _: "nav-2" in self.cluster.status())
        trial = self.orders.model("nav-2", "nav-1", robots=[CANARY], why="canary", wait=True)
        self.see_it_drive(CANARY, f"{CANARY}, a tenth of the fleet, drives on nav-2")
        self.cluster.stop("gpu-canary")
        self.see_it_drive(CANARY, f"that server has stopped, and {CANARY} drives on its fallback")
        self.orders.lift(trial["id"], why="the trial is over")
        self.wait_until(f"{CANARY} is pinned to nav-1 again",
                        lambda robots: robots[CANARY]["pinned_version"] == "nav-1")
        self.see_it_drive(CANARY, f"{CANARY} drives on nav-1 again")

    def end_the_shift(self) -> None:
        self.wait_until(f"{DIVERTED} has seen to a spill, and is on its last task",
                        lambda robots: "x=900" in robots[DIVERTED]["instruction"])
        self.orders.hold(all=True, why="the shift is over", wait=True)
        for picker in PICKERS:
            self.cluster.stop(picker)
        self.say(f"all have signed off, {DIVERTED} with a task unfinished")
        self.expect_no_alarm()
        for order in self.orders.list(history=True):
            ending = order["lifted"]["why"] if "lifted" in order else "it stands"
            print(f"  {order['id']}  {order['verb']} by {order['by']}: {order['why']}; {ending}")

    def expect_no_alarm(self) -> None:
        time.sleep(3)  # By then a silent robot counts as unheard.
        status = self.cluster.status()
        with open(self.cluster.folder / "status.txt", "a") as record:
            record.write(status)
        expect("FAULT" not in status, f"normal work raised an alarm:\n{status}")

    def ticks_of(self, picker: str) -> list[dict[str, str]]:
        self.cluster.run("log", "export", f"logs/{picker}", "--csv", f"{picker}.csv")
        with open(self.cluster.folder / f"{picker}.csv") as table:
            return list(csv.DictReader(table))

    def read_the_logs(self) -> None:
        x, fastest = 0.0, 0.0
        for tick in self.ticks_of(IN_THE_AISLE):  # Its first two tasks lie straight ahead.
            x += 0.02 * float(tick["v"])
            if WET_FROM_X < x < WET_TO_X:
                fastest = max(fastest, float(tick["v"]))
        self.say(f"{IN_THE_AISLE} crossed the wet floor at up to {fastest:.2f} m/s")
        expect(0 < fastest <= WET_SPEED, f"the limit there was {WET_SPEED} m/s")
        tried = [picker for picker in PICKERS
                 if any(tick["model_version"] == "nav-2" for tick in self.ticks_of(picker))]
        expect(tried == [CANARY], f"nav-2 planned for {tried}")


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
            room = ControlRoom(cluster)
            room.open_the_floor()
            room.hold_a_drill()
            room.try_a_model()
            room.end_the_shift()
            for name in reversed(list(cluster.nodes)):
                cluster.stop(name)
            room.read_the_logs()
            print(cluster.run("audit", "logs"), end="")
        finally:
            for name in list(cluster.nodes):
                cluster.kill(name)
    return 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (RuntimeError, OSError) as error:
        sys.exit(f"shift: {error}")
