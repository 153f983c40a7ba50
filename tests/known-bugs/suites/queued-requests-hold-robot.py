#!/usr/bin/python3
"""A robot must leave a relay whose requests wait 160 ms on their way to the servers."""
from suite import show

show("paths", "Paths.DISABLED_ARobotLeavesARelayWhoseRequestsReachTheServersLate")
