#!/usr/bin/python3
"""A task's name begins with an apostrophe and an equals sign. In CSV that looks like a guarded
formula, so the training table takes the apostrophe off. The table must have the name as given.

--control: the name begins with the equals sign."""
import json
import sys

from rig import LEASH, ROOT, Kserve, run, slow, steady
from script import CONTROL, finish, start_site

NAME = "=a" if CONTROL else "'=a"
site = start_site()
site.server(Kserve(slow(0.05, steady(0.5))).url, slots=2)
robot = site.robot("", log="keep_days = 1")
robot.do(f"robot.set_task('go', name={NAME!r})")
robot.drives(1).exit()
run(sys.executable, ROOT / "examples/training_table.py", "set", robot.log, "--steps", 2,
    "--leash", LEASH, cwd=site.folder)
rows = map(json.loads, (site.folder / "set/table.jsonl").read_text().splitlines())
[name] = {row["task_name"] for row in rows}
finish(name != NAME, f"the task {NAME} is called {name}")
