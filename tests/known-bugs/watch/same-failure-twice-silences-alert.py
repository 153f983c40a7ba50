#!/usr/bin/python3
"""One relay cannot save its orders, which raises an alert. Then the other cannot either."""
import time

from rig import need
from rig.orders import Desk
from script import CONTROL, finish
from watching import Alerts, comes_to, green, model, start_site_of

site = start_site_of(relays=2)
for i, relay in enumerate(site.relays):
    relay.kill()
    relay.wait()
    (site.folder / f"state-{i}").mkdir()
    with open(site.folder / f"relay-{i}.toml", "a") as config:
        config.write(f'orders_folder = "state-{i}"\n')
    site.start_relay(i)
site.server(model().url, slots=2)
site.robot().drives()
page, desk = site.watch(), Desk(site)
green(site, page)
alerts = Alerts(site, page, *site.addresses)


def lose_folder(i):
    (site.folder / f"state-{i}").rename(site.folder / f"gone-{i}")
    site.write(f"state-{i}", "")
    desk.run("limit", 0.9 - i / 10, "--all", "--why", "wet floor", "--timeout", 2)
    comes_to(
        site, lambda said: [one["cause"] for one in said["findings"]] and f"relay-{i}" in str(
            [one for one in said["findings"] if one["cause"] == "orders_unsaved"]), page)


lose_folder(0)
alerts.lasts(10)
first = alerts.names()
need(first, "the first failure raised no alert")
if not CONTROL:
    lose_folder(1)
time.sleep(1)
alerts.lasts(30)
finish(not alerts.names(),
       f"after the first failure {first}; 30 min after the second {alerts.names()}")
