#!/usr/bin/python3
"""A replay shows that a new model does not say `done` where the logged one did."""
import time

from logs_kit import table
from rig import NUMBERED, SMALL, Kserve, need, steady, wait_for
from script import CONTROL, finish, start_site


def model(says_done):
    def policy(inputs):
        time.sleep(0.05)
        goal = inputs["prompt"][0].decode()
        arrived = goal.startswith("to ") and inputs["observation/state"].ravel()[0] > float(
            goal[3:])
        return {"actions": steady(0.5), "done": [float(arrived and says_done)]}
    return Kserve(policy, version="1" if says_done else "2")


site = start_site()
site.server(model(True).url, SMALL + NUMBERED, slots=2)
robot = site.robot("", log="keep_days = 1")
for task in range(1, 4):
    robot.do(f"robot.set_task('to {task * 0.7}')")
    if CONTROL:  # With a task behind it, the plan that says `done` is driven.
        robot.do("robot.queue_task('go on')")
    need(wait_for(lambda: sum(end[2] == "DONE" for end in robot.events("end")) == task, 30),
         f"task {task} did not end: {robot.said()}")
    time.sleep(0.5)
robot.exit()
told = site.leash("server", site.server_config("trial", model(False).url, SMALL + NUMBERED),
                  "--replay", robot.log, "--csv", "replay.csv")
need(told.returncode == 0, told.stderr)
rows = table(site.folder / "replay.csv")
differ = sum(row["logged_done"] != row["done"] for row in rows)
finish(differ == 0, f"the logged model ended 3 tasks and the new one ends none; "
                    f"done differs for {differ} of {len(rows)} replayed frames")
