#!/usr/bin/python3
"""Leash's own threads cost no tick, also if the thread that makes the robot is a real-time one."""
from script import CONTROL
from starving import judge

judge(0 if CONTROL else 50,
      "pixels",
      top='cameras = ["left", "right", "rear"]',
      log="keep_days = 1")
