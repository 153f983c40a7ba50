#!/usr/bin/env python3
"""A robot is given two tasks in a row that crash the model, and then a sound one. It stays barred,
and status names the sound task, which no model has seen. The control has one bad task."""
import threading
import time

from rig import Kserve, need, now, steady, wait_for
from script import CONTROL, finish, start_site


def gpu():
    def policy(inputs):
        time.sleep(0.08)
        if model.ready == 200 and inputs["prompt"][0].startswith(b"crash"):
            model.ready = 503
            threading.Timer(2, setattr, [model, "ready", 200]).start()
        if model.ready != 200:
            raise OSError("The connection closes with no reply.")
        return {"actions": steady(0.5)}

    model = Kserve(policy)
    return model.url


site = start_site()
site.server([gpu() for _ in range(4)])
odd, *_ = [site.robot() for _ in range(3)]
for robot in site.robots:
    robot.drives()
for task in ["crash 1"] if CONTROL else ["crash 1", "crash 2"]:
    odd.do(f"robot.set_task({task!r})")
    need(wait_for(lambda: f'its task is "{task}"' in site.status().stdout, 30), "no bar")
    time.sleep(4)
odd.do("robot.set_task('go home')")
began = now()
drove = wait_for(lambda: odd.metres(began) > 0.3, 15)
finish(not drove, f"it drove {odd.metres(began):.1f} m. {site.status().stdout.splitlines()[0]}")
