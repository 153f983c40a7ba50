#!/usr/bin/python3
"""Jitter must not put the first command of a brake past the lease's expiry."""
from rig import show

show("robot", "BeatTest.DISABLED_Jitter*:BeatTest.DISABLED_SuchJitter*")
