#!/usr/bin/python3
"""Eight robots with 6 kB frames on a lossy radio of 2 Mbit/s must keep most of their speed."""
from suite import show

show("paths", "Paths.DISABLED_RobotsKeepTheirPace*")
