#!/usr/bin/python3
"""On a short pool, the last robot in line must have had its first turn by 35 s."""
from suite import show

show("day", "WhyDidItStop.DISABLED_TheLastRobotInLine*")
