#!/usr/bin/python3
"""Robots that fill each relay's path to the server must not move back and forth."""
from suite import show

show("paths", "Paths.DISABLED_AFleetThatFills*")
