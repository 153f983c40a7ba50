#!/usr/bin/python3
"""A counter's wrap that a driver spreads over five readings must latch no fault."""
from suite import show

show("host", "*DISABLED_ACountersWrap*")
