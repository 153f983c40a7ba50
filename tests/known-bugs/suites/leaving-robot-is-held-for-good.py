#!/usr/bin/python3
"""A robot that was blocked, and drives away, must not seem to reach further back."""
from suite import show

show("robot", "Whereabouts.DISABLED_ARobotThatWasBlocked*")
