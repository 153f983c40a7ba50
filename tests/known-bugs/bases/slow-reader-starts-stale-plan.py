#!/usr/bin/python3
"""No plan reaches a base that only knows a timeout when its frame is over 500 ms old, if Leash can
see how long each command waits in the queue."""
import itertools
import time

from rig import Kserve, need, now, steady
from script import CONTROL, finish, start_site

# The controller takes each command from its socket this long after it was written.
SETUP = f"""
import select
line, period = controller, 0.06
class controller:
    def recv(size):
        select.select([line], [], [])
        time.sleep({0.008 if CONTROL else 0.0175})
        return line.recv(size)
make_base = lambda: leash.descriptor_base(port)
def camera(captured):
    robot.add_frame(captured // 0.02 * 0.02, jpeg, [x, y, yaw, v, w, captured // 0.02 % 10000])
"""
calls = itertools.count()


def policy(inputs):
    """Every fifth plan moves, and is ready when its frame is 470 ms old. The others stand."""
    moves = next(calls) % 5 == 4
    age = (now() / 0.02 - inputs["observation/state"].flat[5]) % 10000 * 0.02
    time.sleep(max(0, 0.47 - age) if moves else 0.05)
    return {"actions": steady(0.06 if moves else 0.0), "moves": [float(moves)]}


site = start_site()
site.server(Kserve(policy).url,
            slots=1,
            model='image = { width = 16, height = 16, fit = "stretch" }\n'
            "state.columns = [0, 1, 2, 3, 4, 5]\n")
robot = site.robot(setup=SETUP, limits="base_timeout_ms = 40\nexpire_after_ms = 700")
time.sleep(25)
ticks, answers = robot.ticks(), robot.events("answer")
starts = [b[0] for a, b in zip(ticks, ticks[1:]) if a[1] == 0 < b[1]]
ages = [1000 * (at - max(one[3] for one in answers if one[0] < at and one[0] - one[3] > 0.4))
        for at in starts]
need(ages or "halted" in robot.said() or not CONTROL, f"no late plan started: {robot.said()}")
need(answers or "halted" in robot.said(), f"no plan came: {robot.said()}")
stale = [age for age in ages if age > 500]
finish(
    len(stale) > 1,
    f"{len(stale)} of {len(ages)} late plans began at the base on a frame over 500 ms "
    f"old, the oldest {max(ages, default=0):.1f} ms")
