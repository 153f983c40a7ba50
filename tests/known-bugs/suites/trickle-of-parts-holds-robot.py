#!/usr/bin/python3
"""A robot must leave a relay whose path loses 70% of its full packets, for a sound standby."""
from rig import show

show("paths", "Paths.DISABLED_ARobotLeavesARelayWhosePathLosesMost*")
