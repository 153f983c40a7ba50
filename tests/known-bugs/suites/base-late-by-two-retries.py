#!/usr/bin/python3
"""A base that acts 7.5 s late must latch a fault."""
from suite import show

show("host", "*DISABLED_ABaseThatActsTwoRetriesLate*")
