"""Runs threads.cpp on one core, beside a bare timer that outranks it."""
import os
import re
from pathlib import Path

from rig import need
from rig.stalls import Stalls
from script import finish, start_site
from wheels import serve


def judge(priority, mode, **config):
    site = start_site()
    serve(site, 0.5)
    program = site.compile(Path(__file__).resolve().parent / "threads.cpp")
    stalls = Stalls(site, priority=90)
    robot = site.spawn("robot", "taskset", "-c", max(os.sched_getaffinity(0)), program,
                       site.robot_config("robot", **config), priority, mode)
    need(robot.wait(40) == 0, f"no real-time priority, or a failure: {site.said('robot')}")
    if re.search("refused: .*priority", site.said("robot")):
        finish(False, "the robot refused to start")
    times = list(map(float, re.findall(r"^sent ([\d.]+)$", site.said("robot"), re.M)))
    need(len(times) > 100 and times[-1] > times[0] + 5,
         f"it gave few commands: {site.said('robot')[:600]}")
    gaps = [b - a for a, b in zip(times, times[1:]) if b - a > 0.04 and not stalls.any(a, b)]
    finish(
        len(gaps) > 2, f"{len(times)} commands had {len(gaps)} gaps of over 40 ms with no stall of "
        f"the host, the longest {1000 * max(gaps, default=0):.0f} ms")
