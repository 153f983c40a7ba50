#!/usr/bin/python3
"""A robot that starts late because its host stalled must not count against P4."""
from suite import show

show("audit", "Bounded.DISABLED_AStalledHostExcuses*")
