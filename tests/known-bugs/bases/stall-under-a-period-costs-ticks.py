#!/usr/bin/python3
"""A freeze of 16 ms begins 5 ms into a tick, and the loop must skip none.
Each follows a freeze of 9 ms at the start of the tick before, while the robot speeds up.

--control: freezes of 9 ms.
"""
import signal
import time

from rig import need, wait_for
from rig.recording import RecordingRobot, now_us, serve_as_told
from rig.stalls import Stalls, run_urgently
from script import CONTROL, finish, start_site

site = start_site()
serve_as_told(site, seconds=0.05)
robot = RecordingRobot(site)
robot.tell("task v=0.9 w=0")
robot.reaches(900000)
host, freezes = Stalls(), []
run_urgently(50)
for turn in range(60):
    if turn % 2 == 0:  # Both freezes strike as it speeds up.
        robot.tell("stop 1", "sleep 150000", "stop 0")
        time.sleep(0.3)
        wait_for(lambda: 0 < robot.speed() < 300000, 5)
    due = robot.tick_start(now_us() + 2000) + 20000 + (5000 if turn % 2 else -300)
    time.sleep(max(0, due - now_us()) / 1e6)
    began = now_us()
    robot.process.send_signal(signal.SIGSTOP)
    time.sleep(0.009 if CONTROL or turn % 2 == 0 else 0.016)
    robot.process.send_signal(signal.SIGCONT)
    freezes.append((began, now_us()))
time.sleep(0.5)
clean = [(a, b) for a, b in freezes[1::2] if max(b - a, robot.stalled(a - 40000, b + 40000)) < 17500
         and not host.any(a / 1e6 - 0.35, b / 1e6 + 0.05)]
need(len(clean) > 10, "the host stalled too often")
taken = [c for c in robot.commands() if c.t <= c.by]
gaps = [(two.t - one.t) // 1000 for one, two in zip(taken, taken[1:]) if two.t - one.t > 40000
        and any(a - 21000 < one.t < b for a, b in clean)]
finish(gaps, f"{len(gaps)} of {len(clean)} freezes left the base with no command, "
             f"for these ms: {gaps}")
