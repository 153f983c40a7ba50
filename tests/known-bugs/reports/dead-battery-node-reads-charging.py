#!/usr/bin/python3
"""The battery's node dies on the charger, and the robot drives off. A minute later, the state must
not pass that node's last word for a measurement."""
from time import sleep

from floor import line, start_ros
from rig import isolate, now
from script import CONTROL, finish, start_site

isolate()
manager, robot = start_ros(start_site())
if not CONTROL:  # The control never had such a node.
    node = robot.node().do("pub", "/battery_state", "battery", 1, 0, 10, 0)
    node.repeat("/battery_state", 5, 0.9)
    manager.state(lambda state: state["batteryState"]["charging"])
    node.exit()
ended = now()
manager.assign(line("a", [0, 100]))
def admits(state): return state["information"] or state["errors"]


sleep(3)
state = manager.sees(admits, 62) or manager.state()
finish(
    not admits(state),
    f"{now() - ended:.0f} s and {state['agvPosition']['x']:.0f} m after the last reading, the "
    "state has "
    f"{state['batteryState']}, with information {[one['infoType'] for one in state['information']]}"
)
