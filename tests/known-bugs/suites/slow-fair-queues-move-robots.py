#!/usr/bin/python3
"""A robot whose heartbeats wait behind its own frames must stay with a sound relay."""
from suite import show

show("paths", "Paths.DISABLED_ASlowRadioWithFairQueues*")
