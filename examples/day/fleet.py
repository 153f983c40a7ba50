"""A very small VDA 5050 fleet manager. It gives pickers their routes, and reads their states."""

import itertools
import json
import time
from collections.abc import Callable
from datetime import datetime, timezone
from typing import Any

import paho.mqtt.client

PATIENCE_S = 300
Json = dict[str, Any]
Places = dict[str, tuple[float, float]]


class FleetManager:
    def __init__(self, host: str, port: int) -> None:
        self.states: dict[str, Json] = {}
        self.numbers = itertools.count()
        self.client = paho.mqtt.client.Client()
        self.client.on_connect = lambda *_: self.client.subscribe("uagv/v2/leash/+/state")
        self.client.on_message = lambda _, __, message: self.hear(json.loads(message.payload))
        self.client.reconnect_delay_set(1, 1)
        self.client.connect_async(host, port)
        self.client.loop_start()

    def hear(self, state: Json) -> None:
        self.states[state["serialNumber"]] = state

    def wait(self, picker: str, holds: Callable[[Json], object],
             each_second: Callable[[], None] = lambda: None) -> Json:
        for tenths in range(10 * PATIENCE_S):
            if (state := self.states.get(picker)) and holds(state):
                return state
            if tenths % 10 == 0:
                each_second()
            time.sleep(0.1)
        raise RuntimeError(f"{picker} is not as it should be: {self.states.get(picker)}")

    def send(self, picker: str, topic: str, body: Json, until: Callable[[Json], object]) -> None:
        """MQTT may lose a message, and a vehicle ignores a repeat."""
        def publish() -> None:
            header = {"headerId": next(self.numbers), "version": "2.1.0",
                      "timestamp": f"{datetime.now(timezone.utc):%FT%T.%fZ}",
                      "manufacturer": "leash", "serialNumber": picker}
            self.client.publish(f"uagv/v2/leash/{picker}/{topic}", json.dumps(header | body))
        self.wait(picker, until, publish)

    def act(self, picker: str, kind: str) -> None:
        action = {"actionType": kind, "actionId": f"action-{next(self.numbers)}"}
        self.send(picker, "instantActions", {"actions": [action | {"blockingType": "HARD"}]},
                  lambda state: action | {"actionStatus": "FINISHED"} in state["actionStates"])

    def assign(self, picker: str, order: str, base: Places, horizon: Places | None = None) -> None:
        """The route begins where the picker stands."""
        at = self.wait(picker, lambda state: "agvPosition" in state)["agvPosition"]
        self.send_route(picker, order, 0, 0, {"start": (at["x"], at["y"])} | base, horizon or {})

    def send_route(self, picker: str, order: str, update: int, first: int, base: Places,
                   horizon: Places) -> None:
        """`first` counts the order's nodes before these."""
        nodes: list[Json] = [
            {"nodeId": name, "sequenceId": 2 * number, "released": name in base, "actions": [],
             "nodePosition": {"x": x, "y": y, "mapId": "floor"}}
            for number, (name, (x, y)) in enumerate((base | horizon).items(), first)]
        edges = [{"edgeId": f"to-{end['nodeId']}", "sequenceId": end["sequenceId"] - 1,
                  "startNodeId": start["nodeId"], "endNodeId": end["nodeId"],
                  "released": end["released"], "actions": []}
                 for start, end in itertools.pairwise(nodes)]
        self.send(picker, "order",
                  {"orderId": order, "orderUpdateId": update, "nodes": nodes, "edges": edges},
                  lambda state: (state["orderId"], state["orderUpdateId"]) == (order, update))

    def await_arrival(self, picker: str, node: str) -> None:
        self.wait(picker, lambda state: state["lastNodeId"] == node and not state["driving"])
