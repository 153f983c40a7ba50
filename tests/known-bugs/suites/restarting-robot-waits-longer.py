#!/usr/bin/python3
"""On a short pool, a robot that restarts every 11 s must wait about as long as the others."""
from suite import show

show("cells", "Cells.DISABLED_ARobotThatKeepsRestarting*")
