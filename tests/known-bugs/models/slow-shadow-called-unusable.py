#!/usr/bin/python3
"""A shadow gives good plans after 3.5 s, as on a processor. Each is late, and none has failed.

--control: it takes 1 s.
"""
from fleet import table
from rig import Kserve, need, slow, steady, wait_for
from script import CONTROL, finish, start_site

site = start_site()
site.server(Kserve(slow(0.1, steady(0.5)), "nav-1").url)
site.server(Kserve(slow(1 if CONTROL else 3.5, steady(0.5)), "nav-2").url, top="shadow = true")
site.robot().drives()
need(wait_for(lambda: table(site, "shadows").get("nav-2", {}).get("calls", 0) > 2, 40), "no calls")
row = table(site, "shadows")["nav-2"]
finish(
    row["late_share"] < 0.5,
    f"of {row['calls']:.0f} calls, {row['late_share']:.0%} late and {row['unusable_share']:.0%} "
    "unusable"
)
