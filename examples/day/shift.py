"""A small day in a warehouse, on a cluster of real processes. See docs/tasks.md.

The control room acts only by Leash's orders and by VDA 5050. It learns only from `leash status`,
the vehicles' states and their logs. Each step waits for a fact.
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
from fleet import PATIENCE_S, FleetManager, Places

PICKERS = [f"picker-{number}" for number in range(10)]
RUSHED, IN_THE_AISLE, CANARY, DIVERTED, GIVING_WAY, CRASHING = PICKERS[:6]
MAP: Places = {"shelf": (1.5, 0), "aisle": (3, 0), "dock": (4, 1), "bin": (7, 1), "spill": (6, 2),
               "gate": (8, 1), "bay": (900, 4), "yard": (900, 0), "depot": (900, 1)}
WET_FROM_X, WET_TO_X, WET_SPEED = 1.0, 1.5, 0.3
BRAKING_ROOM_M = 0.5

Robots = dict[str, dict[str, Any]]


def expect(holds: bool, complaint: str) -> None:
    if not holds:
        raise RuntimeError(complaint)


def places(*names: str) -> Places:
    return {name: MAP[name] for name in names}


class ControlRoom:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.orders = leash.Operator(cluster.add_operator("day-shift"), cluster.relays)
        self.fleet = FleetManager(*cluster.broker)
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

    def see_the_canary_on(self, version: str, what: str) -> None:
        self.wait_until(f"{version} plans for {CANARY}",
                        lambda _: self.versions_of(CANARY)[-1:] == [version])
        self.see_it_drive(CANARY, what)

    def open_the_floor(self) -> None:
        closed = self.orders.hold(all=True, why="the shift has not begun")
        self.orders.model("nav-1", force=True, all=True, why="the model in production")
        wet = self.orders.limit(WET_SPEED, robots=[IN_THE_AISLE], why="wet floor",
                                area=[WET_FROM_X - BRAKING_ROOM_M, -1, WET_TO_X, 1])
        for picker in PICKERS:
            self.cluster.add_robot(picker, weight=8 if picker == RUSHED else 1)
        for picker in PICKERS:
            self.fleet.assign(picker, "morning", places("shelf", "aisle"), horizon=places("dock"))
        self.wait_until(f"{len(PICKERS)} robots have started under a hold, with three tasks each",
                        lambda robots: all(one["state"] == "held" for one in robots.values()))
        self.fleet.act(GIVING_WAY, "startPause")
        self.orders.lift(closed["id"], why="the shift begins")
        self.expect_no_alarm(f"{GIVING_WAY}: held in traffic")
        self.fleet.act(GIVING_WAY, "stopPause")

        for picker in PICKERS:
            self.fleet.send_route(picker, "morning", 1, 2, places("aisle", "dock"), {})
        self.say("the way to the dock is released")
        for picker in PICKERS:
            self.fleet.await_arrival(picker, "dock")
        self.say("all 30 tasks are done")
        self.orders.lift(wet["id"], why="dry again")

    def divert_a_picker(self) -> None:
        self.fleet.assign(DIVERTED, "afternoon", places("bin", "bay"))
        self.fleet.wait(DIVERTED, lambda state: state["lastNodeId"] == "bin")
        self.fleet.act(DIVERTED, "cancelOrder")
        self.fleet.assign(DIVERTED, "urgent", places("spill", "gate", "yard"))
        self.say(f"{DIVERTED} is called away to a spill")

    def hold_a_drill(self) -> None:
        for picker in CANARY, CRASHING:
            self.fleet.assign(picker, "afternoon", places("depot"))
        drill = self.orders.hold(all=True, why="fire drill", wait=True)
        self.say(f"{len(drill['obeying'])} robots stand for a drill")
        boot = self.wait_until(f"{CRASHING}, relays and broker crash", bool)[CRASHING]["boot"]
        for name in (CRASHING, "relay-a", "relay-b", "broker"):
            self.cluster.kill(name)
        self.cluster.add_relays()
        self.cluster.add_broker()
        self.cluster.start_robot(CRASHING)
        self.fleet.wait(CRASHING, lambda state: not state["orderId"])
        self.fleet.assign(CRASHING, "again", places("depot"))
        self.wait_until("they are back", lambda robots: robots[CRASHING]["boot"] != boot)
        back = self.wait_until(f"{CRASHING} has its route again, and is still held",
                               lambda robots: robots[CRASHING]["instruction"]
                               and "fire drill" in str(robots[CRASHING]["restraints"]))
        expect(back[CRASHING]["driven_m"] == 0, "a hold was lost")
        self.orders.lift(drill["id"], why="all are back inside")
        self.see_it_drive(CRASHING, "the drill is over")

    def try_a_model(self) -> None:
        self.cluster.add_server("gpu-canary", "nav-2", slots=2)
        self.wait_until("nav-2 has a server", lambda _: "nav-2" in self.cluster.status())
        trial = self.orders.model("nav-2", "nav-1", robots=[CANARY], why="canary", wait=True)
        self.see_the_canary_on("nav-2", f"{CANARY}, a tenth of the fleet, drives on nav-2")
        self.cluster.stop("gpu-canary")
        self.see_the_canary_on("nav-1", "that server has stopped, and the fallback drives")
        self.orders.lift(trial["id"], why="the trial is over")
        self.wait_until(f"{CANARY} is pinned to nav-1 again",
                        lambda robots: robots[CANARY]["pinned_version"] == "nav-1")
        self.see_the_canary_on("nav-1", f"{CANARY} drives on nav-1 again")

    def end_the_shift(self) -> None:
        self.fleet.wait(DIVERTED, lambda state: state["lastNodeId"] == "gate")
        self.say(f"{DIVERTED} has seen to the spill, and is on its last task")
        self.orders.hold(all=True, why="the shift is over", wait=True)
        for picker in PICKERS:
            self.cluster.stop(picker)
        self.wait_until(f"all have signed off, {DIVERTED} with a task unfinished",
                        lambda robots: all(one["state"] == "signed_off" for one in robots.values()))
        self.expect_no_alarm(f"{DIVERTED}: signed off")
        for order in self.orders.list(history=True):
            ending = order["lifted"]["why"] if "lifted" in order else "it stands"
            print(f"  {order['id']}  {order['verb']} by {order['by']}: {order['why']}; {ending}")

    def expect_no_alarm(self, news: str) -> None:
        self.wait_until(f'status says "{news}"', lambda _: news in self.cluster.status())
        time.sleep(3)  # By then a silent robot counts as unheard.
        status = self.cluster.status()
        with open(self.cluster.folder / "status.txt", "a") as record:
            record.write(status)
        expect("FAULT" not in status, f"normal work raised an alarm:\n{status}")

    def ticks_of(self, picker: str) -> list[dict[str, str]]:
        self.cluster.run("log", "export", f"logs/{picker}", "--csv", f"{picker}.csv")
        with open(self.cluster.folder / f"{picker}.csv") as table:
            return list(csv.DictReader(table))

    def versions_of(self, picker: str) -> list[str]:
        return [tick["model_version"] for tick in self.ticks_of(picker) if tick["source"] == "plan"]

    def read_the_logs(self) -> None:
        x, fastest = 0.0, 0.0
        for tick in self.ticks_of(IN_THE_AISLE):  # Its first two tasks lie straight ahead.
            x += 0.02 * float(tick["v"])
            if WET_FROM_X < x < WET_TO_X:
                fastest = max(fastest, float(tick["v"]))
        self.say(f"{IN_THE_AISLE} crossed the wet floor at up to {fastest:.2f} m/s")
        expect(0 < fastest <= WET_SPEED, f"the limit there was {WET_SPEED} m/s")
        tried = [picker for picker in PICKERS if "nav-2" in self.versions_of(picker)]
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
            cluster.add_broker()
            cluster.add_server("gpu-1", "nav-1", slots=2)
            room = ControlRoom(cluster)
            room.open_the_floor()
            room.divert_a_picker()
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
