#!/usr/bin/python3
"""A base that may yet deliver a lost command must get a zero behind it."""
from suite import show

show("guard", "TimeoutBaseTest.DISABLED_ZeroFollowsALostCommand*")
