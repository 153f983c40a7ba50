#!/usr/bin/python3
"""An order of long ago comes with no retain flag, as from a bridge that clears it. The robot stays.

--control: the flag is kept.
"""
from time import sleep

from floor import errors_of, line, start
from script import CONTROL, finish, start_site

manager, robot = start(start_site())
manager.publish("order", line("old", [0, 30]) | {"timestamp": "2020-01-01T00:00:00.00Z"}, CONTROL)
sleep(3)
metres = robot.metres()
finish(metres > 0, f"the robot drove {metres:.1f} m, with the errors {errors_of(manager.state())}")
