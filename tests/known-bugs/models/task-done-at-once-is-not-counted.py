#!/usr/bin/python3
"""A broken model says `done` to each task at its first frame. Status should count those tasks.

--control: it says so after 0.1 m.
"""
import time

from fleet import table
from rig import Kserve, need, steady, wait_for
from script import CONTROL, finish, start_site

starts = {}


def policy(inputs):
    time.sleep(0.05)
    x, task = inputs["observation/state"][0], inputs["prompt"][0]
    arrived = x - starts.setdefault(task, x) > 0.1 or not CONTROL
    return {"actions": steady(0.5), "done": arrived and task.startswith(b"bay")}


site = start_site()
site.server(Kserve(policy, "nav-2").url, slots=2)
robot = site.robot().drives(2)
for task in range(12):
    robot.do(f"robot.set_task('bay {task}')")
    need(wait_for(lambda: len(robot.events("end")) == task + 2, 10), "a task did not end")
time.sleep(4)
row = table(site, "versions")["nav-2"]
finish(row["tasks_done"] < 10,
       f"12 tasks were done by nav-2's word, and status counts {row['tasks_done']:.0f}")
