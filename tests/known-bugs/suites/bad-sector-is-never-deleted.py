#!/usr/bin/python3
"""A segment with a bad sector must go in the end, and so must those after it."""
from suite import show

show("archive", "Archiving.DISABLED_ABadSectorKeeps*")
