#!/usr/bin/env python3
"""A customer's desk has a robot, and is closed. The vendor's desk takes the robot from it, which
the hubs half refuse: both takeovers stand, and nobody drives. In the control, the first desk has
the vendor's key too."""
import sys

from rig import BUILD, Kserve, slow, steady
from rig.estate import Estate
from script import CONTROL, finish, start_site

sys.path.insert(0, str(BUILD / "python"))
import leash  # noqa: E402

site = start_site(relays=0)
estate = Estate(site)
estate.serve(Kserve(slow(0.03, steady(0.5))).url)
estate.customer("c1", "tray")
for name in "ana", "bob":
    estate.keys("issue", name, "--role", "operator")
estate.robot("c1/tray").drives()


def take(key):
    desk = leash.Desk(site.folder / key, estate.addresses)
    desk.watch("c1/tray")
    desk.picture(timeout=30)
    try:
        desk.take(why="stuck", from_others=True, timeout=10)
    except leash.DeskError as error:
        return str(error)
    finally:
        desk.close()


assert take("ana.key" if CONTROL else "c1/operator.key") is None
trouble = take("bob.key")
finish(trouble is not None, trouble or "the vendor has the robot")
