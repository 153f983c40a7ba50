#!/usr/bin/python3
"""A robot finishes a pick and is killed. The order's bytes come again, as from a bridged broker.
The robot does not pick twice.

--control: the kill comes 6 s later.
"""
from time import sleep

from floor import action, errors_of, line, navigator, start, status_of
from script import CONTROL, finish, start_site

picks = []
manager, robot = start(start_site(), navigator(lambda x: picks.append(x) or (0, True)))
sleep(3)
manager.assign(line("wait", [0]))
order = line("fetch", [0]) | {"headerId": 500}
order["nodes"][0]["actions"] = [action("pick", "p")]
manager.publish("order", order)
manager.state(lambda state: status_of(state, "p") == "FINISHED")
sleep(7 if CONTROL else 1)
robot.kill()
sleep(0.5)
robot.start(task="")
manager.state(lambda state: state["orderId"] == "" and not state["errors"])
picks.clear()
manager.publish("order", order)
sleep(3)
state = manager.state()
finish(picks, f"after the restart the pick is {status_of(state, 'p')}, with {len(picks)} calls to "
       f"the model and the errors {errors_of(state)}")
