#!/usr/bin/python3
"""A shadow takes 150 ms, and its plans have one step of 100 ms, so none could ever start.

--control: its plans have 20 steps.
"""
from fleet import table
from rig import Kserve, need, slow, steady, wait_for
from script import CONTROL, finish, start_site

site = start_site()
live = site.server(Kserve(slow(0.15, steady(0.5)), "nav-1").url, slots=3)
model = Kserve(slow(0.15, steady(0.5, 0, 20 if CONTROL else 1)), "nav-2")
site.server(model.url, slots=3, top="shadow = true")
robot = site.robot().drives()
need(wait_for(lambda: table(site, "shadows").get("nav-2", {}).get("calls", 0) > 30, 40), "no calls")
row = table(site, "shadows")["nav-2"]
site.server(model.url, slots=3)
live.terminate()
live.wait()
wait_for(lambda: False, 2)
before = robot.metres()
wait_for(lambda: False, 5)
drove = robot.metres() - before
bad = row["late_share"] + row["unusable_share"]
finish(
    bad < 0.5 and drove < 0.1,
    f"as a shadow, {bad:.0%} of {row['calls']:.0f} calls were late or unusable; live, it drove "
    f"{drove:.2f} m in 5 s"
)
