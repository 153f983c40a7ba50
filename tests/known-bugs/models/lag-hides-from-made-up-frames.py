#!/usr/bin/python3
"""A model returns the last call's answer from its start. Its plan depends on the instruction and a
little noise, so the server's two made-up frames look alike. In the control it does not lag."""
import threading
import time

import numpy as np

from rig import Kserve, need, steady, wait_for
from script import CONTROL, finish, start_site

random, gpu, buffer = np.random.default_rng(1), threading.Lock(), None


def policy(inputs):
    global buffer
    with gpu:
        time.sleep(0.03)
        early, buffer = buffer, np.array([
            steady(0) if b"wait" in prompt else steady(0.5, random.normal(0, 0.01))
            for prompt in inputs["prompt"]])
        return {"actions": buffer if CONTROL or early is None else early}


site = start_site()
server = site.server(Kserve(policy).url)
waiter = site.robot("wait")


def is_refused():
    return "depends on the frames before it" in site.said(server.name)


need(wait_for(lambda: waiter.events("answer") or is_refused(), 30), "the robot got no answer")
site.robot("go")
need(wait_for(lambda: site.metres() > 2 or is_refused(), 60), "no robot drove")
time.sleep(1)
finish(waiter.metres() > 0, f"the robot that was told to wait drove {waiter.metres():.2f} m")
