#!/usr/bin/python3
"""A robot must leave a relay whose servers are all broken, for one that hears one sound slot."""
from suite import show

show("paths", "Paths.DISABLED_ARobotLeavesBrokenServersForASingleSoundSlot")
