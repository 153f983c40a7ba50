#!/usr/bin/python3
"""Robots whose own radio loses a tenth of their heartbeats must stay with a sound relay."""
from suite import show

show("paths", "Paths.DISABLED_RandomLoss*")
