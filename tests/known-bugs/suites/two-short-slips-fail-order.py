#!/usr/bin/python3
"""Two slips of 0.8 m, 1.2 m apart, must not count as the 2 m that end a VDA 5050 order."""
from suite import show

show("robot", "Whereabouts.DISABLED_NorDoTwoSlips*")
