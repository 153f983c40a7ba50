#!/usr/bin/python3
"""A gateway answers one request for an ensemble's metadata with 502. The ensemble, of version 1,
names its weights as the manual says. They change from 1 to 2, and a robot pinned to nav/1 stands.

--control: that request is answered with 503.
"""
from time import sleep

from rig import Kserve, now, steady
from rig.models import Handler
from script import CONTROL, finish, start_site

weights, failures = "1", [503 if CONTROL else 502]


def get(self):
    if failures and not self.path.endswith("/ready"):
        return self.reply(failures.pop(), {"error": "the upstream was reset"})
    self.reply(200, {"name": "nav", "platform": "ensemble"})


def policy(_):
    sleep(0.03)
    return {"actions": steady(0.5), "model_version": weights}


Handler.do_GET = get
site = start_site()
site.server(Kserve(policy).url)
robot = site.robot(top='model_version = "nav/1"').drives()
weights = "2"
sleep(1.5)
changed = now()
sleep(4)
metres = robot.metres(changed)
versions = sorted({answer[1] for answer in robot.events("answer", changed)})
finish(metres > 0, f"pinned to nav/1, it drove {metres:.1f} m on weights 2, named {versions}")
