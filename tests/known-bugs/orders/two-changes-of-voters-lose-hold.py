#!/usr/bin/python3
"""The list of hubs is changed twice before it is installed. Each change keeps half of the list
before it, but the last has none of the hubs that saved a hold. In the control there is one change.
"""
import json
import re

from rig import Kserve, need, now, slow, steady, wait_for
from rig.estate import Estate
from script import CONTROL, finish, start_site

site = start_site(relays=0)
estate = Estate(site, hubs=4, zones=2, voters=[0, 1])
estate.serve(Kserve(slow(0.03, steady(0.5))).url)
estate.customer("c1", "cart")
estate.customer("c2", "tray")
estate.robot("c2/tray").drives().exit()
held = site.leash("order", "hold", "--all", "--why", "spill", "--key", "c1/operator.key",
                  "--relay", estate.addresses[0])
need(held.returncode == 0, held.stderr)

voters = [0, 1]
for wanted in [[0, 2]] if CONTROL else [[0, 2], [2, 3]]:
    flags = [word for hub in wanted for word in ("--hub", estate.addresses[hub])]
    if site.leash("keys", "estate", "estate.toml", *flags).returncode == 0:
        voters = wanted
estate.kill(0)
estate.kill(1)
for hub in voters:
    estate.install(hub)
    estate.start(hub)

hubs = json.dumps([estate.addresses[hub] for hub in voters])
for config in site.folder.glob("c?/*.toml"):
    config.write_text(re.sub("relays = .*", f"relays = {hubs}", config.read_text()))
booted = now()
cart = estate.robot("c1/cart")
site.robots[0].start()
site.robots[0].drives(2)
wait_for(lambda: cart.metres(booted) > 0.5, 3)
finish(cart.metres(booted) > 0, f"a robot under a hold drove {cart.metres(booted):.1f} m")
