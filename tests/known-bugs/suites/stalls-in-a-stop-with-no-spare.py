#!/usr/bin/python3
"""Short stalls must neither add up to a missed tick nor put one off by over 7.7 ms, though the
timeout and the ramp fill 300 ms."""
from rig import show

show("robot", "TimeoutBeatTest.DISABLED_*WithNoTimeToSpare*")
