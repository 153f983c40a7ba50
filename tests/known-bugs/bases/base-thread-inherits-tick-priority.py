#!/usr/bin/python3
"""A thread that a base's library starts at its first send() costs no more ticks than the same
thread does when main() starts it."""
from script import CONTROL
from starving import judge

judge(0, "driver-first" if CONTROL else "driver")
