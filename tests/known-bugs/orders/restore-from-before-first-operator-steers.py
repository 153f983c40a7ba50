#!/usr/bin/python3
"""One relay of two returns alone, from a backup that is older than the site's first operator."""
from rig.orders import Desk, kill, serve
from script import CONTROL, finish
from staging import idle_site, start_all, watch

site = idle_site(2)
backup = (site.folder / "keyring.toml").read_text()
desk = Desk(site)
start_all(site)
desk.give("hold", "--all")
kill(*site.relays)
(site.folder / "relay-0.orders").unlink()
if not CONTROL:
    site.write("keyring.toml", backup)
site.start_relay(0)
serve(site)
metres = watch(site.robot(), 8)
finish(metres > 0, f"a new robot drove {metres} m under a confirmed hold")
