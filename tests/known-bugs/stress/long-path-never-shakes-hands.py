#!/usr/bin/python3
"""An operator can give a hold over a path that loses nothing and has a round trip of 1.1 s."""
from paths import start_path_site
from rig import Kserve, slow, steady
from rig.orders import Desk
from script import CONTROL, finish

site = start_path_site()
desk = Desk(site)
site.server(Kserve(slow(0.05, steady(0.5))).url, slots=2)
robot = site.robot().drives()
round_trip_s = 0.8 if CONTROL else 1.1
site.fate = lambda node, *_: [round_trip_s / 2 if node == "other" else 0]
done = desk.run("hold", "--all", "--why", "a test", "--timeout", "25")
blames_key = "does not accept the key" in done.stderr
finish(
    done.returncode != 0, f"at a round trip of {round_trip_s} s the hold exits with "
    f"{done.returncode}" + ", and says that the key is refused" * blames_key)
