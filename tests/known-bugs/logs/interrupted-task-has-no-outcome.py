#!/usr/bin/python3
"""A task is interrupted, and then cancelled while it waits. Its last row in `--tasks` must say so.

--control: it is cancelled after it has resumed."""
import csv

from rig import Kserve, need, slow, steady
from script import CONTROL, finish, start_site

site = start_site()
site.server(Kserve(slow(0.05, steady(0.5))).url, slots=2)
robot = site.robot("")
robot.do("first = robot.set_task('to the dock', name='first')")
robot.drives().do("urgent = robot.insert_task('to the door')")
robot.drives()
if CONTROL:
    robot.do("robot.finish_task(urgent)")
    robot.drives()
robot.do("robot.cancel_task(first)")
need(robot.do("robot.task_status(first).state.name") == "CANCELLED", "it was not cancelled")
robot.do("robot.set_task('to the lift')")
robot.drives().exit()
site.leash("log", "export", robot.log, "--tasks", "tasks.csv")
rows = csv.DictReader((site.folder / "tasks.csv").read_text().splitlines())
outcomes = [row["outcome"] for row in rows if row["name"] == "first"]
finish(outcomes[-1] != "cancelled", f"the cancelled task's rows say {outcomes}")
