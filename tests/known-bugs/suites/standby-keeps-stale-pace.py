#!/usr/bin/python3
"""Robots that left a wide server's relay during a slow spell must return from a small one's."""
from suite import show

show("paths", "Paths.DISABLED_RobotsReturnToAWideServerAfterItsSlowSpell")
