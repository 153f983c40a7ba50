#!/usr/bin/python3
"""The fleet manager is told when its order cannot be driven for want of a relay."""
from time import sleep

from floor import errors_of, line, start
from rig import now
from script import CONTROL, finish, start_site

site = start_site()
manager, robot = start(site)
robot.do("robot.set_battery(50)")
manager.assign(line("a", [0, 90]))
robot.drives()
if not CONTROL:
    site.relays[0].kill()
sleep(3 if CONTROL else 20)
state, metres = manager.state(), robot.metres(now() - 2)
finish(
    metres == 0 and not state["errors"],
    f"it drove {metres:.1f} m in the last 2 s; the state is {state['operatingMode']}, with errors "
    f"{errors_of(state)} and information {state['information']}")
