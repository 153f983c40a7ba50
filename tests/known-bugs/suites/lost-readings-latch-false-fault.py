#!/usr/bin/python3
"""Coarse odometry that loses one reading in five must latch no fault."""
from suite import show

show("host", "*DISABLED_CoarseCountsThatLose*")
