#!/usr/bin/python3
"""Allowing batches that no relay asks for must cost a small pool under 3% of its metres."""
import subprocess
import sys

sys.exit(subprocess.call(
    ["build/leash", "sim", "--seed", "9930026", "--search", "1", "--property", "batching"]))
