#!/usr/bin/python3
"""A steered robot must follow a slow, straight path through 3.5 cm of noise."""
from suite import show

show("relay", "Waypoints.DISABLED_ButNotOnASlowNoisyLine")
