#!/usr/bin/python3
"""A robot with an exact localiser that speaks each 2.3 s drives to and fro on 7 m, at 0.95 m/s. A
held area is 4 m to its side. It must not be held.

--control: the localiser speaks each 1.5 s.
"""
from time import sleep

from rig import Kserve, need, now, steady
from rig.orders import Desk
from script import CONTROL, finish, start_site


def policy(inputs):
    sleep(0.03)
    return {"actions": steady(inputs["observation/state"].ravel()[5])}


site = start_site()
site.server(Kserve(policy).url, "state.columns = [0, 1, 2, 3, 4, 5]\n", slots=2)
Desk(site).give("hold", "--area=-50,4,50,50")
robot = site.robot(on_map=True, setup=f"""
seen, way = (0, 0), 1
def camera(at):
    global seen, way
    if at - seen[0] >= {1.5 if CONTROL else 2.3}: seen = (at, x)
    if x > 7 or x < 0: way = -1 if x > 7 else 1
    robot.add_frame(at, jpeg, [seen[1], 0, 0, v, w, 0.95 * way])
""").drives()
start, held = now(), []
while now() < start + 40:
    sleep(0.05)
    held.append(robot.do("robot.state().name == 'HELD'"))
need(robot.metres(start) > 3, "the robot did not drive")
finish(sum(held) > len(held) / 10,
       f"it was held {sum(held) / len(held):.0%} of 40 s, and drove {robot.metres(start):.1f} m")
