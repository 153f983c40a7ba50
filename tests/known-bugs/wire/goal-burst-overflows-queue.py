#!/usr/bin/python3
"""A 50 Mbit/s uplink whose queue holds 128 packets, and a 256 KiB goal. The control's queue
holds 1,000."""

from goals import try_goal
from rig import CONTROL

try_goal(256 * 1024, up=50, queue=1000 if CONTROL else 128)
