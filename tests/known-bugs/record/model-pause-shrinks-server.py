#!/usr/bin/python3
"""Three sites each have four robots, a server of 32 slots and a 300 ms model, which is paused for
1.5 s. From 10 s later the robots must have a plan for 90% as much of the time as before. It has
failed once in twelve fleets, on a busy host. With --control there is no pause.
"""
import signal
import time

from rig import Site, now
from script import CONTROL, finish, need


def share(fleet, start, end):  # A plan's commands have a token in w.
    planned = sum(1 for robot in fleet for c in robot.commands() if c.w and start <= c.t < end)
    return planned * 20000 / (end - start) / len(fleet)


sites = [Site(slots=32, seconds=0.3, tail=0.005, number=n) for n in range(3)]
fleets = [[site.robot(10 * n + i + 1, camera_us=66667 + 20 * i) for i in range(4)]
          for n, site in enumerate(sites)]
for robot in sum(fleets, []):
    robot.tell("task v=0.5 token=w")
time.sleep(14)
began, paused = now(), [] if CONTROL else [site.model for site in sites]
for model in paused:
    model.send_signal(signal.SIGSTOP)
time.sleep(1.5)
for model in paused:
    model.send_signal(signal.SIGCONT)
time.sleep(50)
end = now()
shares = [(share(f, began - 5e6, began), share(f, end - 40e6, end)) for f in fleets]
need(all(before > 0.6 for before, _ in shares), "a fleet did not drive well before the pause")
worst = min(after / before for before, after in shares)
finish(worst < 0.9, f"the worst fleet had {worst:.0%} of its pace")
