#!/usr/bin/python3
"""A rendered camera (no noise) gives two whole, successive frames, 722 and 723,
and the scene then stands still.

--control: it stands still on frame 724.
"""
import time

from rig import CONTROL, HERE, Kserve, Site, finish, need, now, steady, wait_for


def policy(inputs):
    time.sleep(0.05)
    return {"actions": steady(0.5)}


site = Site()
site.server(Kserve(policy).url, slots=2)
robot = site.robot(setup=f'jpeg = Path("{HERE}/rendered-722.jpg").read_bytes()')
need(wait_for(lambda: robot.metres() > 0.5, 15), "the robot never drove")
robot.tell(f'jpeg = Path("{HERE}/rendered-{724 if CONTROL else 723}.jpg").read_bytes()')
time.sleep(3)
start = now()
time.sleep(15)
said = [
    line.split("] ")[-1]
    for line in site.said("robot-1").splitlines()
    if "dropped" in line or "halted" in line
]
finish(
    robot.metres(start) > 1,
    (
        f"{robot.metres(start):.2f} m on 225 whole frames, 45 frames after the last one that"
        f" differed; {said[:2]}"
    ),
)
