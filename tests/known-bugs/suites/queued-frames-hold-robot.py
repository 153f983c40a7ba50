#!/usr/bin/python3
"""A robot must leave a relay whose path holds its full packets for 160 ms, for a sound standby."""
from suite import show

show("paths", "Paths.DISABLED_ARobotLeavesARelayThatItsFramesReachLate")
