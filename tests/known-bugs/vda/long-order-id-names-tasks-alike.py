#!/usr/bin/python3
"""An order whose id is within the stated 200 bytes gives its tasks names that tell them apart, or
is refused."""
from time import sleep

from floor import action, line, start
from script import CONTROL, finish, start_site

manager, robot = start(start_site())
order = line("o" * (100 if CONTROL else 130), [0])
order["nodes"][0]["actions"] = [action("pick", "first"), action("pick", "second")]
manager.publish("order", order)
if manager.state(lambda state: state["orderId"] or state["errors"])["errors"]:
    finish(False, "the order was refused")
first = robot.do("robot.tasks()[0].name")
for _ in range(2):  # As a gripper's node that repeats its word.
    robot.do(f"robot.finish_task(robot.find_task({first!r}))")
    sleep(0.5)
ends = [one["actionStatus"] for one in manager.state()["actionStates"]]
finish(ends != ["FINISHED", "RUNNING"],
       f"after the first pick was finished twice, the two are {ends}")
