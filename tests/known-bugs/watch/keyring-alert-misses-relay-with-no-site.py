#!/usr/bin/python3
"""A cluster becomes a site, and a key is revoked. One relay of two never loads that keyring."""
import signal

from script import CONTROL, finish
from watching import Alerts, comes_to, green, model, start_site_of

site = start_site_of(relays=2)
site.server(model().url, slots=2)
site.robot().drives()
site.issue("stolen", "robot")
page = site.watch()
green(site, page)
if not CONTROL:
    (site.folder / "keyring.toml").rename(site.folder / "leeds.toml")
    site.leash("keys", "site", "leeds.toml", "--planned-slots", 2, "--relay",
               *site.addresses).check_returncode()
    (site.folder / "leeds.toml").rename(site.folder / "keyring.toml")
site.keys("revoke", "stolen")
site.relays[0].send_signal(signal.SIGHUP)
comes_to(site, lambda said: "keyrings_differ" in said["causes"], page)
alerts = Alerts(site, page, *site.addresses)
alerts.lasts(30)
finish("LeashKeyringsDiffer" not in alerts.names(),
       f"after 30 min with two keyrings: {alerts.names()}")
