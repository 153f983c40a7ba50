#!/usr/bin/python3
"""A boot of an older release is lost, after one whose clock was ahead. A reader must say so."""
from rig import show

show("archive", "*DISABLED_AnOlderReleasesLostBoot*")
