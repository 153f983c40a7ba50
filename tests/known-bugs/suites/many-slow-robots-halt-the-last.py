#!/usr/bin/python3
"""A robot must keep 80% of its plans in the 10 s after five others' frames turn slow."""
from suite import show

show("relay", "DISABLED_MostRobotsFramesAre/SlowForTheModel.*")
