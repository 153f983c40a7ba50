#!/usr/bin/python3
"""Robots of weight 3 must get 0.86 of their share of a short pool."""
from rig import show

show("pacing", "Turns.DISABLED_OfHeavy*")
