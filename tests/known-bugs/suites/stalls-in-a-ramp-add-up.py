#!/usr/bin/python3
"""Short stalls in one ramp or stop must not add up to a missed tick."""
from rig import show

show("robot", "BeatTest.DISABLED_TwoStalls*:BeatTest.DISABLED_ARampMakesUp*")
