"""The fleet manager of a history. It gives its vehicle routes, and pauses and cancels them."""

import itertools
import json
import random
import threading
import time
from collections.abc import Callable
from contextlib import AbstractContextManager
from typing import Any

from history_record import LIMITS, Event
from history_region import Region

State = dict[str, Any]
EDGE_M = 2
TRIES = 50


class Dispatcher:
    def __init__(self, region: Region, event: Callable[..., AbstractContextManager[Event]],
                 now: Callable[[], float]) -> None:
        self.region, self.event, self.now = region, event, now
        self.numbers, self.read = itertools.count(), 0

    def route(self, until: threading.Event, rng: random.Random | None = None) -> None:
        """Each order ends with a cancel that is answered. With no draws, it is long and plain."""
        self._news()
        state = self._await(lambda state: "agvPosition" in state, 2 if rng else TRIES)
        if not state:
            return
        if state["paused"]:  # By an old disk.
            self._act("stopPause")
        edges, limit = (rng.choice([1, 2, 5]), rng.choice([0, *LIMITS])) if rng else (50, 0)
        name, at = f"order-{next(self.numbers)}", state["agvPosition"]
        with self.event("route", id=name, metres=edges * EDGE_M, limit=limit) as event:
            self._send("order", orderId=name, orderUpdateId=0, nodes=[  # The last is the horizon.
                dict(nodeId=f"n{each}", sequenceId=2 * each, released=each <= edges, actions=[],
                     nodePosition=dict(x=at["x"] + each * EDGE_M, y=at["y"], mapId="floor"))
                for each in range(edges + 2)], edges=[
                dict(edgeId=f"e{each}", sequenceId=2 * each + 1, released=each < edges, actions=[],
                     startNodeId=f"n{each}", endNodeId=f"n{each + 1}",
                     **(dict(maxSpeed=limit) if limit else {})) for each in range(edges + 1)])
            self._await(lambda state: state["orderId"] == name, 3)
            until.wait(rng.uniform(0.5, 4) if rng else None)
            if rng and rng.random() < 0.5:
                self._pause(rng.uniform(0.3, 5))
            until.wait(rng.uniform(0.5, 9) if rng else None)
            event.update(cancelling=self.now(), answer=self._act("cancelOrder"))
        until.wait(1)

    def _pause(self, for_s: float) -> None:
        with self.event("pause") as event:
            event.update(answer=self._act("startPause"), answered=self.now())
            time.sleep(for_s)
            event.update(lifting=self.now())
            self._act("stopPause")

    def _act(self, kind: str) -> str:
        """MQTT may lose an action, and a vehicle that restarts forgets it."""
        for _ in range(TRIES):
            name = f"action-{next(self.numbers)}"

            def outcome(state: State) -> str:
                return "".join(each["actionStatus"] for each in state["actionStates"]
                               if each["actionId"] == name
                               and each["actionStatus"] in ("FINISHED", "FAILED"))

            self._send("instantActions",
                       actions=[dict(actionType=kind, actionId=name, blockingType="HARD")])
            if state := self._await(outcome, 1):
                return outcome(state)
        raise RuntimeError(f"the vehicle does not answer {kind}")

    def _send(self, topic: str, **body: object) -> None:
        if link := self.region.running["broker.manager"].stdin:
            link.write(f"{topic} {json.dumps(body)}\n".encode())

    def _news(self) -> list[State]:
        with (self.region.folder / "broker.manager.txt").open("rb") as file:
            file.seek(self.read)
            lines = [line for line in file.read().splitlines(True) if line.endswith(b"\n")]
        self.read += sum(map(len, lines))
        return [json.loads(line.split(b" ", 2)[2]) for line in lines]

    def _await(self, holds: Callable[[State], object], for_s: float) -> State | None:
        deadline = self.now() + for_s
        while self.now() < deadline:
            if found := list(filter(holds, self._news())):
                return found[-1]
            time.sleep(0.01)
        return None
