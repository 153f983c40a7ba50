#!/usr/bin/python3
"""Two hubs of six are restored from before a revocation, while the rest are out of reach. A robot
brings them a later order. The control restores only one, and the other is out of reach too."""
import shutil
import signal

from rig import Kserve, need, slow, steady, wait_for
from rig.estate import Estate
from script import CONTROL, finish, start_site

RESTORED = {0} if CONTROL else {0, 3}
site = start_site(relays=0)
estate = Estate(site, hubs=6, zones=3)
estate.serve(Kserve(slow(0.03, steady(0.5))).url)
estate.customer("c1", "tray")
estate.keys("issue", "c1/leaver", "--role", "operator")
estate.robot("c1/tray", hubs=[0]).drives()


def order(key, *words):
    return site.leash("order", *words, "--key", f"c1/{key}.key", "--timeout", 4,
                      "--relay", ",".join(estate.addresses))


for hub in RESTORED:
    shutil.copytree(site.folder / f"hub-{hub}", site.folder / f"backup-{hub}")
need("6 of 6" in estate.keys("revoke", "c1/leaver"), "a hub missed the revocation")
need(order("operator", "hold", "--all", "--why", "a later secret", "--wait").returncode == 0,
     "the hold failed")
for hub in set(range(6)) - RESTORED:
    estate.hubs[hub].send_signal(signal.SIGSTOP)
for hub in RESTORED:
    estate.kill(hub)
for hub in RESTORED:
    shutil.rmtree(site.folder / f"hub-{hub}")
    shutil.copytree(site.folder / f"backup-{hub}", site.folder / f"hub-{hub}")
    estate.start(hub)
read = wait_for(lambda: "a later secret" in order("leaver", "list").stdout, 20)
finish(read, f"the revoked key {'read' if read else 'did not read'} a later order")
