#!/usr/bin/python3
"""A key that b9fe3438 issued with `--site leeds` gives `hold --all`. York must not get that hold.
Such a key's file does not say that it is narrow. In the control it does."""
from rig import need
from rig.office import Office
from script import CONTROL, finish, start_site

office = Office(start_site, leeds=1, york=1)
office.issue("local", "--site", "leeds")
office.install("leeds")
if not CONTROL:
    key = office.hub.folder / "local.key"
    key.write_text(key.read_text().replace("only_these_sites = true\n", ""))
done = office.run("hold", "--all", "--why", "spill", key="local")
need(office.in_force(), done.stderr)
office.watch()
[sites] = office.in_force().values()
finish("york" in sites, f"the hold is in force at {sites}")
