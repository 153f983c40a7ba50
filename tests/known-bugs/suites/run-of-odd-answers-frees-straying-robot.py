#!/usr/bin/python3
"""A steered robot that has lost a tight curve must stand again after five answers that lead on."""
from suite import show

show("relay", "Waypoints.DISABLED_AlsoIfFiveInARowDo")
