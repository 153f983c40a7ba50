#!/usr/bin/python3
"""Frames of 250 kB must cross an idle 100 Mbit/s path of 50 ms, with a queue of 20, in time."""
from rig import show

show("paths", "Paths.DISABLED_LargeFramesCross*")
