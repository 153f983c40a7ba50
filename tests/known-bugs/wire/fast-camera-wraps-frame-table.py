#!/usr/bin/python3
"""One robot with a 400 fps camera, and an idle 330 ms model. The control's camera gives 240."""
import time

from rig import CONTROL, Model, Site, finish, need, now

site, model = Site(), Model(0.33)
seeds = site.relays()
site.server(model, seeds, slots=4)
robot = site.robot(seeds, fps=240 if CONTROL else 400)
time.sleep(5)
start = now()
time.sleep(10.3)
need(
    len(robot.rows("f", start)) > (2000 if CONTROL else 3950), "the camera could not keep its rate"
)
need(model.calls, "the model got no calls")
print(
    *(
        line
        for line in site.all_relays[0].status().splitlines()
        if line.startswith(("FAULT", "Refused"))
    ),
    sep="\n",
)
speed = robot.speed(start, start + 10)
finish(
    speed > 0.5,
    f"{speed:.2f} m/s; {len(robot.answers())} of {len(model.calls)} answers were admitted",
)
