#!/usr/bin/python3
"""A plain 1 Mbit/s uplink that loses nothing, and a 256 KiB goal. The control's goal has 100 kB."""

from goals import try_goal
from rig import CONTROL

try_goal(100_000 if CONTROL else 256 * 1024, up=1, queue=100_000)
