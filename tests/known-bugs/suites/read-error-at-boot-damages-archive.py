#!/usr/bin/python3
"""Reads fail at the boot after a power cut. An archive that has every byte must still verify."""
from rig import show

show("archive", "Lifetime.DISABLED_ReadsThatFail*")
