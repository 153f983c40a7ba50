#!/usr/bin/python3
"""On three slots, a robot whose calls often hang must leave the other 95% of its plans."""
from suite import show

show("relay", "Blame.DISABLED_ARobotSomeOfWhoseCallsHang*")
