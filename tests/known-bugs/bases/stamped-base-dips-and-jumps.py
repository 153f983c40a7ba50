#!/usr/bin/python3
"""Simulated robots with stamped bases and no limiter freeze as they send. Their wheels must never
jump by more than a tick's rise.

--control: they do not freeze."""
import csv

from rig import need
from script import CONTROL, finish, start_site

site = start_site()
site.write("fleet.toml", """duration_s = 40
limits.base_timeout_ms = 50
robots = {count = 16, base = "stamped"}
servers = {count = 1, slots = 64}
""" + """[[faults]]
at_s = 1
kind = "pause"
target = "pickers"
at_step = "sending"
share = 0.3
hold_ms = 45
""" * (not CONTROL))
site.leash("sim", "fleet.toml", "--out", "out", "--twins", "none")
site.leash("export", "out", "--csv", "tables")


def rows(name):
    return list(csv.DictReader((site.folder / "tables" / name).read_text().splitlines()))


rises = [abs(float(told["v"])) - abs(float(wheels["v"]))
         for told, wheels in zip(rows("motors.csv"), rows("wheels.csv"))]
need(rises and max(rises) > 0, "no robot drove")
jumps = [rise for rise in rises if rise > 0.0315]
finish(jumps, f"the wheels jumped {len(jumps)} times, and rose by up to {max(rises):.2f} m/s")
