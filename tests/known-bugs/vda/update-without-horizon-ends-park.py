#!/usr/bin/python3
"""A fleet manager sends no horizon. A robot is parked at the end of its base, and an update of the
same order comes. The robot stays.

--control: the order has a horizon.
"""
from time import sleep

from floor import errors_of, line, start
from rig import now
from script import CONTROL, finish, start_site

manager, robot = start(start_site())
manager.assign(line("a", [0, 1, 30] if CONTROL else [0, 1], base=1))
manager.state(lambda state: state["lastNodeId"] == "n1" and not state["driving"])
robot.do("robot.set_task('')")
sleep(1)
parked = now()
manager.publish("order", line("a", [1, 30], update=1, first=1))
sleep(4)
metres = robot.metres(parked)
finish(metres > 0, f"{metres:.1f} m after the park, with the errors {errors_of(manager.state())}")
