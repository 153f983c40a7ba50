#!/usr/bin/env python3
"""A pod's four models are killed a tenth of a second apart, and started again. Every robot has the
same sound task. One whose call and whose test both meet a kill is barred, and status blames its
frames. In the control the models are killed all at once."""
import time

from rig import LEASH, free_port, now, wait_for
from script import CONTROL, finish, start_site

BLAME = "the model fails on its frames"


def start_models():
    return [site.spawn(f"gpu-{port}", LEASH, "fake-model", "openpi", "--port", port,
                       "--set", "median_ms=100", "--set", "tail_share=0") for port in ports]


def standing():
    began = now()
    time.sleep(2)
    return [robot.name for robot in robots if robot.metres(began) == 0]


for attempt in range(1, 5):  # Each has a new site, since a relay bars nobody after many crashes.
    site, ports = start_site(), [free_port() for _ in range(4)]
    models = start_models()
    site.server([f"ws://127.0.0.1:{port}" for port in ports])
    robots = [site.robot("drive to x=900 y=0") for _ in range(5)]
    for robot in robots:
        robot.drives(2)
    for model in models:
        model.kill()
        time.sleep(0 if CONTROL else 0.1)
    for model in models:
        model.wait()
    start_models()
    if not wait_for(lambda: not standing(), 30) and BLAME in (status := site.status().stdout):
        finish(True, f"in attempt {attempt}, {standing()} stood 30 s on: {status.splitlines()[0]}")
    site.end()
finish(False, "no robot was barred")
