#!/usr/bin/python3
"""An instant action's end, and an order's refusal, reach the fleet manager though an order
follows."""
from time import sleep

from floor import errors_of, line, start, status_of
from script import CONTROL, finish, start_site

manager, robot = start(start_site())
TRIES, untold_ends, untold_refusals = 5, 0, 0
for number in range(TRIES):
    manager.act("startPause")
    known = len(manager.states)
    name = manager.send("stopPause")
    manager.publish("order", line(f"far{number}", [50]))
    sleep(0.5 if CONTROL else 0)
    manager.assign(line(f"a{number}", [0]))
    sleep(0.5)
    states = manager.states[known:]
    untold_ends += not any(status_of(state, name) for state in states)
    untold_refusals += not any("noRouteError" in errors_of(state) for state in states)
finish(untold_ends or untold_refusals,
       f"of {TRIES} each, {untold_ends} stopPause and {untold_refusals} refusals were in no state")
