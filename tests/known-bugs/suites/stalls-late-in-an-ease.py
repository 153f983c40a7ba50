#!/usr/bin/python3
"""Two short stalls late in an eased stop from top speed must cost no tick."""
from rig import show

show("robot", "EasedBeatTest.DISABLED_*")
