#!/usr/bin/env python3
"""Status is given the hubs of two sound zones. It says that they are out of touch, and that a
revoked key may still work, since each zone has a keyring of its own."""
from rig import Kserve, slow, steady, wait_for
from rig.estate import Estate
from script import CONTROL, finish, start_site

site = start_site(relays=0)
estate = Estate(site, hubs=2, zones=1 if CONTROL else 2)
estate.serve(Kserve(slow(0.03, steady(0.5))).url)
estate.customer("c1", "tray")
estate.robot("c1/tray").drives()


def findings():
    return site.leash("status", *estate.addresses).stdout.split("\n\n")[0]


wait_for(lambda: findings().startswith("WELL"), 10)
said = findings()
finish("keyrings differ" in said or "out of touch" in said, " ".join(said.split()))
