#!/usr/bin/python3
"""A robot's clock is set an hour on, and a mark follows. The clip's file is named by the new time,
and also holds the frames from before the step. An export of those seconds must give the frames
that an export of the whole log has for them.

--control: the clock is not set."""
import json
import struct

from rig import ROOT, Kserve, need, run, slow, steady
from script import CONTROL, finish, start_site


def times_of_frames(folder, *span):
    done = site.leash("log", "export", robot.log, "--frames", folder, *span)
    lines = (site.folder / folder / "frames.jsonl").read_text().splitlines()
    return done.returncode, [json.loads(line)["time"] for line in lines]


site = start_site()
run("gcc", "-shared", "-fPIC", ROOT / "tests/real/rig/stepped_clock.c", "-o", "stepped.so",
    cwd=site.folder)
site.write("step", 8 * "\0")
site.server(Kserve(slow(0.05, steady(0.5))).url, slots=2)
robot = site.robot(prefix=["env", "LD_PRELOAD=./stepped.so", "STEP_FILE=step"],
                   log="keep_days = 1").drives(2)
with (site.folder / "step").open("r+b") as step:
    step.write(struct.pack("q", 0 if CONTROL else 3600 * 10**9))
robot.drives(0.5).do("robot.mark('bumper')")
robot.drives(0.5).exit()
ticks = robot.rows()
first, last = ticks[25]["time"], ticks[150]["time"]
due = [time for time in times_of_frames("whole")[1] if first < time < last]
need(len(due) > 20, "the clip lacks those seconds")
status, given = times_of_frames("span", "--from", first, "--to", last)
lacking = set(due) - set(given)
finish(lacking, f"the span lacks {len(lacking)} of {len(due)} frames, and exits with {status}")
