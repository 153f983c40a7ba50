#!/usr/bin/python3
"""An inserted task moves a robot that waits at the end of its base. An update then gives that node
a pick, which must run only at the node.

--control: nothing moves the robot.
"""
from floor import action, errors_of, line, navigator, start, status_of
from rig import need, wait_for
from script import CONTROL, finish, start_site

picked_at = []
manager, robot = start(start_site(), navigator(lambda x: picked_at.append(x) or (0, True)))
order = line("a", [0, 1, 20], base=1)
order["nodes"][1]["nodePosition"]["allowedDeviationXY"] = 0.2
manager.assign(order)
manager.state(lambda state: state["lastNodeId"] == "n1" and not state["driving"])
if not CONTROL:
    robot.do("aside = robot.insert_task('make way')")
    need(wait_for(lambda: robot.do("x") > 2.7, 20), "it did not make way")
    robot.do("robot.finish_task(aside)")
    manager.locates()
update = line("a", [1, 20], update=1, first=1, base=1)
update["nodes"][0] = order["nodes"][1] | {"actions": [action("pick", "p")]}
manager.publish("order", update)
state = manager.state(lambda one: errors_of(one) or status_of(one, "p") in ("FINISHED", "FAILED"))
away = max((abs(x - 1) for x in picked_at), default=0)
finish(away > 0.2 + 0.5, f"the pick ran {away:.2f} m from a node that allows 0.2, and is "
       f"{status_of(state, 'p')}, with the errors {errors_of(state)}")
