#!/usr/bin/python3
"""A robot must return to the relay with the wider server, once that server's slow spell is over."""
from suite import show

show("paths", "Samples.DISABLED_BringARobotBack*")
