#!/usr/bin/python3
"""A task's goal is a whole progressive JPEG, straight from libjpeg (a gradient, 320x240, quality
50).

--control: the same picture as a baseline JPEG.
"""
import time

from rig import CONTROL, HERE, Kserve, SMALL, Site, finish, need, steady, wait_for

GOAL = HERE / f"gradient-{'baseline' if CONTROL else 'progressive'}.jpg"


def policy(inputs):
    time.sleep(0.05)
    return {"actions": steady(0.5)}


site = Site()
site.server(Kserve(policy).url, SMALL + 'goal = { name = "goal_img" }\n', slots=2)
robot = site.robot(
    task="",
    setup=(
        'note("state", robot.task_status(robot.set_task("go",'
        f' Path("{GOAL}").read_bytes())).state.name)'
    ),
)
need(
    wait_for(lambda: "is ready" in site.said("server-1") and robot.events("state"), 10),
    "the site did not start",
)
time.sleep(10)
said = {line.split("] ")[-1] for line in site.said("server-1").splitlines() if "JPEG" in line}
finish(
    robot.metres() > 1,
    f"the task is {robot.events('state')[0][1]}; {robot.metres():.2f} m in 10 s; {said}",
)
