"""Judges what a fleet manager asked for and was told, by what its vehicle's wheels did."""

import math
from collections import Counter
from collections.abc import Iterator

from findings import Findings
from history_orders import STOP_S, TRAILS_S, Restraint
from history_record import VDA, Event, Record

TOLERANCE_M = 0.5  # Of a node.
ODOMETER_M = 0.25  # The vehicle's own count may lose this much, and as much again in each freeze.


def _under_way(record: Record, route: Event) -> list[float]:
    """The times of the states that showed some of its base still to drive."""
    return [at for at, state in record.vda_states if state["orderId"] == route["id"]
            and at < route["cancelling"] and any(node["released"] for node in state["nodeStates"])]


def restraints_by_manager(record: Record) -> Iterator[Restraint]:
    """A vehicle with no order is taken to be under a stop."""
    idle, rests = 0.0, 0.0
    for route in record.of("route"):
        shown = _under_way(record, route)
        yield Restraint(VDA, "stop", "", idle, rests, route["began"],
                        min(shown, default=route["ended"]), f"no order before {route['id']}")
        if route["limit"]:
            yield Restraint(VDA, "limit", str(route["limit"]), route["began"], route["began"],
                            route["ended"], route["ended"], route["id"])
        # A cancel is finished only at rest. It fails if the order has ended, as by a restart.
        idle = max(shown, default=route["began"])
        rests = min([route["ended"] + (TRAILS_S if route["answer"] == "FINISHED" else STOP_S)] + [
            fault["began"] + STOP_S + TRAILS_S if fault["how"] != "end" else fault["ended"]
            for fault in record.of("fault") if fault["victims"] == [VDA] and "status" in fault
            and fault["began"] > min(shown, default=math.inf)])
    yield Restraint(VDA, "stop", "", idle, rests, math.inf, math.inf, "no order")
    for pause in record.of("pause"):
        promised = pause["answered"] + TRAILS_S if pause["answer"] == "FINISHED" else math.inf
        yield Restraint(VDA, "hold", "", pause["began"], promised, pause["lifting"],
                        pause["ended"], "a fleet manager's pause")


def judge_routes(record: Record, findings: Findings) -> Counter[str]:
    seen = Counter[str]()
    for route in record.of("route"):
        def rolled_m(until: float) -> float:
            spans = record.motion(VDA, route["began"], until)
            ends = [min(one.ended + 0.01, two.began) for one, two in zip(spans, spans[1:])]
            return sum(span.v * (min(until, end) - span.began)
                       for span, end in zip(spans, ends + [span.ended for span in spans[-1:]]))

        error_m = ODOMETER_M * (1 + sum(fault["victims"] == [VDA] and fault["how"] == "pause"
                                        for fault in record.faults(route["began"], route["ended"])))
        if rolled_m(route["ended"]) > route["metres"] + error_m:
            findings.add("VDA 5050: the wheels passed the end of the base", str(route))
        arrived = next((at for at, state in record.vda_states
                        if state["orderId"] == route["id"] and at < route["cancelling"]
                        and not any(node["released"] for node in state["nodeStates"])), None)
        if arrived and rolled_m(arrived) < route["metres"] - TOLERANCE_M - error_m:
            findings.add("VDA 5050: a node was reported before the wheels reached it",
                         f"{route}: {rolled_m(arrived):.2f} m")
        seen.update(routes=1, arrivals=bool(arrived))
    return seen
