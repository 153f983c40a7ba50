#!/usr/bin/python3
"""A customer's robot dies in mid-task, and its hub restarts. The control restarts no hub."""
import time

from rig import Kserve, need, slow, steady, wait_for
from rig.estate import Estate
from script import CONTROL, finish, start_site

site = start_site(relays=0)
estate = Estate(site)
estate.serve(Kserve(slow(0.03, steady(0.5))).url)
estate.customer("c1", "tray", "cart")
estate.robot("c1/tray", hubs=[0]).drives()
estate.robot("c1/cart", hubs=[0]).drives().kill()


def status():
    return site.leash("status", estate.addresses[1], "--key", "c1/operator.key").stdout


need(wait_for(lambda: "c1/cart: unheard" in status(), 30), status())
if not CONTROL:
    estate.kill(0)
    estate.start(0)
time.sleep(15)
said = status().splitlines()[0]
finish(said.startswith("WELL"), f"status said: {said}")
