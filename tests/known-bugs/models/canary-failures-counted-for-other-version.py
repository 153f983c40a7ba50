#!/usr/bin/python3
"""A balancer gives one call in three to the canary nav-2, whose plans are all far over the limits.
Each reply names its version.

--control: each version has a server of its own.
"""
import re
import time

from rig import Kserve, metrics, need, slow, steady
from rig.models import Handler
from script import CONTROL, finish, start_site

calls = 0


def policy(inputs):
    global calls
    real = inputs["prompt"][0] == b"go"
    calls += real
    time.sleep(0.05)
    return {"actions": steady(30 if real and calls % 3 == 0 and not CONTROL else 0.5)}


class Balancer(Handler):
    def reply(self, status, message):
        if any(out["name"] == "actions" and out["data"][0] > 1
               for out in message.get("outputs", [])):
            message["model_version"] = "nav-2"
        super().reply(status, message)


site = start_site()
model = Kserve(policy, "nav-1")
model.http.RequestHandlerClass = Balancer
site.server(model.url)
if CONTROL:
    site.server(Kserve(slow(0.05, steady(30)), "nav-2").url)
site.robot().drives()
time.sleep(8)
invalid = {
    re.search(r"nav-\d", name)[0]: count
    for name, count in metrics(site.addresses[0]).items() if "nav-" in name and "invalid" in name
}
need(invalid, "the relay counts no outcomes by version")
finish(invalid.get("nav-1"), f"invalid plans by version: {invalid}")
