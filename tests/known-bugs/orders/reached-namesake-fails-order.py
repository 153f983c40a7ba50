#!/usr/bin/python3
"""York begins anew with a fresh keyring, and the operator has a new key. Leeds has not yet
installed its keyring. A hold reaches both sites, so the command should exit with 0.

--control: Leeds has installed its keyring.
"""
from rig.office import Office
from rig.orders import kill
from script import CONTROL, finish, start_site

office = Office(start_site, leeds=1, york=1)
kill(*office["york"].relays)
office.plan("york")
office.issue("desk", "watcher")
office.start("york")
if CONTROL:
    office.install("leeds")
done = office.run("hold", "--all", "--why", "spill")
finish(done.returncode != 0,
       f"exit {done.returncode}: {' '.join((done.stdout + done.stderr).split())}")
