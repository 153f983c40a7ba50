#!/usr/bin/python3
"""After a blink, a robot must leave a standby that hears only a broken server."""
from rig import show

show("paths", "Paths.DISABLED_ARobotReturnsFromARelayWhoseServersNever*")
