#!/usr/bin/python3
"""Hubs take a revocation while their disks refuse writes, and then restart. In the control, the
disks work."""
import time

from rig import ROOT, Kserve, now, run, slow, steady
from rig.estate import Estate
from script import CONTROL, finish, start_site

site = start_site(relays=0, prefix=("env", "LD_PRELOAD=./slow_card.so"))
run("gcc", "-shared", "-fPIC", ROOT / "tests/real/restraints/slow_card.c", "-o", "slow_card.so",
    cwd=site.folder)
estate = Estate(site)
site.prefix = ()
estate.serve(Kserve(slow(0.03, steady(0.5))).url)
estate.customer("c1", "stolen", "tray")
stolen, tray = (estate.robot(name).drives() for name in ("c1/stolen", "c1/tray"))
if not CONTROL:
    site.write("failed", "")
revoke = site.leash("keys", "revoke", "estate.toml", "c1/stolen")
time.sleep(3)
for act in estate.kill, estate.start:
    for hub in 0, 1:
        act(hub)
restarted = now()
time.sleep(1)
tray.drives()
time.sleep(8)
metres = stolen.metres(restarted)
finish(revoke.returncode == 0 and metres > 0,
       f"revoke exited with {revoke.returncode}, and the stolen robot then drove {metres:.1f} m")
