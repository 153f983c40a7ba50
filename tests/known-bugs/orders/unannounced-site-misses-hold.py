#!/usr/bin/python3
"""York has joined, but neither the operator's key nor leeds's relay has heard of that."""
from rig.office import Office
from script import CONTROL, finish, start_site

office = Office(start_site, leeds=1)
office.plan("york")
office.start("york")
if CONTROL:
    office.install("leeds")
done = office.run("hold", "--all", "--why", "recall")
finish(done.returncode == 0, f"a hold for all that never went to york exits with {done.returncode}")
