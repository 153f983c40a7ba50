#!/usr/bin/python3
"""Short stalls must not add up to a missed tick, though the timeout and the ramp fill 300 ms."""
from rig import show

show("robot", "TimeoutBeatTest.DISABLED_TwoStalls*")
