#!/usr/bin/python3
"""York is out of reach for a model's order, and has no server of that version. The operator repeats
the order, as the command says to. In the control, york has such a server."""
import time

from rig import need, wait_for
from rig.office import Office
from rig.orders import serve
from script import CONTROL, finish, start_site
from staging import watch

office = Office(start_site, leeds=1, york=1)
robot = office["york"].robot().drives()
for name in ["leeds"] + ["york"] * CONTROL:
    serve(office[name], "2")
    need(wait_for(lambda: "nav/2" in office[name].status().stdout, 20), f"{name} lacks nav/2")
office.cut("york")
order = office.give("model", "nav/2", "--all", "--timeout", 3, exit=5)
office.cut("york", False)
status = office.run("repeat", order).returncode
time.sleep(2)
metres = watch(robot, 2)
finish(metres == 0, f"repeat exited with {status}, and york's robot then drove {metres} m")
