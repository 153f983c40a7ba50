#!/usr/bin/python3
"""A 5 Mbit/s uplink that loses nothing and, as docs/networks.md advises, sends EF first. The
control ignores the marks."""

from goals import try_goal
from rig import CONTROL

try_goal(240_000, up=5, wmm=0 if CONTROL else 1, queue=100_000)
