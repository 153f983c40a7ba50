#!/usr/bin/python3
"""One relay of two misses a revocation. Then the relay that has it dies."""
import shutil
import signal
import time

from rig import need
from script import CONTROL, finish
from watching import Alerts, comes_to, green, model, start_site_of

site = start_site_of(relays=2)
site.server(model().url, slots=2)
site.robot().drives()
site.issue("stolen", "robot")
shutil.copy(site.folder / "keyring.toml", site.folder / "old.toml")
config = site.folder / "relay-1.toml"
config.write_text(config.read_text().replace("keyring.toml", "old.toml"))
site.relays[1].terminate()
site.relays[1].wait()
site.start_relay(1)
page = site.watch()
green(site, page)
site.keys("revoke", "stolen")
site.relays[0].send_signal(signal.SIGHUP)
comes_to(site, lambda said: "keyrings_differ" in said["causes"], page, seconds=10)
time.sleep(3)
alerts = Alerts(site, page, *site.addresses)
alerts.lasts(10)
need("LeashKeyringsDiffer" in alerts.names(), "the keyrings raised no alert")
if not CONTROL:
    site.relays[0].kill()
    comes_to(site, lambda said: "relay_down" in said["causes"], page)
    time.sleep(3)
alerts.lasts(10)
said, critical = comes_to(site, bool, page), alerts.names("critical")
finish(not critical,
       f"relay-1 still has the old keyring; findings {said['causes']}, critical alerts {critical}")
