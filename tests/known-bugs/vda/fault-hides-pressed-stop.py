#!/usr/bin/python3
"""A local stop is pressed on a robot whose base has latched a fault. --control: no fault."""
from time import sleep

from floor import errors_of, line, start
from rig import need, wait_for
from script import CONTROL, finish, start_site
from wheels import WHEELS, halt_of

manager, robot = start(start_site(), setup=f"{WHEELS}gain = {1 if CONTROL else 2}")
manager.assign(line("a", [0, 30]))
robot.drives(0.01)
need(CONTROL or wait_for(lambda: "overran" in str(halt_of(robot)), 10), "no fault")
robot.do("robot.set_local_stop(True)")
sleep(1)
state = manager.state()
finish(state["safetyState"]["eStop"] == "NONE", f"{state['safetyState']} {errors_of(state)}")
