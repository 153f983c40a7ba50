#!/usr/bin/python3
"""An order names a robot that drives, and a share that leaves it out. The control has no share."""
from rig.orders import Desk, serve
from script import CONTROL, finish, start_site

site = start_site()
desk = Desk(site)
serve(site)
site.robot().drives()
said = desk.run("hold", "--robots", "robot-1", "--why", "a test",
                *["--percent", 1] * (not CONTROL)).stderr.strip()
finish("fits none of the robots" in said, f"the command said: {said or 'nothing'}")
