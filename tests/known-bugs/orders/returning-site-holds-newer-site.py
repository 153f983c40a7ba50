#!/usr/bin/python3
"""York leaves a region, hull joins and is freed, and york returns with no orders. Hull never left,
so its robot should drive on.

--control: hull joins before york leaves.
"""
from rig.office import Office
from script import CONTROL, finish, start_site

office = Office(start_site, leeds=1, york=1, **({"hull": 1} if CONTROL else {}))
inside, outside = office.hub.folder / "region/york.toml", office.hub.folder / "york.toml"
inside.rename(outside)
if not CONTROL:
    office.plan("hull")
    office.start("hull")
office.issue("desk")
office.install("leeds"), office.install("hull")
for joining in office.in_force():
    office("lift", joining)
office["hull"].robot().drives()
outside.rename(inside)
office.issue("desk")
office.install("leeds"), office.install("hull")
held = [order for order, sites in office.in_force().items() if "hull" in sites]
finish(bool(held), f"the holds at hull are {held}")
