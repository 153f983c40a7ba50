#!/usr/bin/python3
"""A fallback that leads elsewhere must drive a robot that has lost its pin's path."""
from suite import show

show("relay", "LostPath.DISABLED_*")
