#!/usr/bin/python3
"""While its first hub is down, a robot boots again and signs off. That hub returns, and the others
restart. In the control the others run on."""
from rig import Kserve, slow, steady
from rig.estate import Estate
from script import CONTROL, finish, start_site

site = start_site(relays=0)
estate = Estate(site, hubs=3, zones=1)
estate.serve(Kserve(slow(0.03, steady(0.5))).url)
estate.customer("c1", "tray", "cart")
tray = estate.robot("c1/tray").drives()
cart = estate.robot("c1/cart").drives(2)
first = max(range(3), key=estate.steered)
estate.kill(first)
cart.exit()
cart.start()
cart.drives(1).exit()
tray.drives(7)
estate.start(first)
for hub in [] if CONTROL else sorted({0, 1, 2} - {first}):
    tray.drives(2)
    estate.kill(hub)
    estate.start(hub)
tray.drives(4)
said = site.leash("status", estate.addresses[0], "--key", "c1/operator.key").stdout
finish("c1/cart: unheard" in said, said.splitlines()[0])
