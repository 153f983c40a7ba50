#!/usr/bin/python3
"""A robot drives just outside a held area, which binds it only while it may have crossed the edge.
The search must not take the brake of one such spell for a hold that has stood since an earlier one.

--control: another fleet."""
import subprocess
import tempfile

from rig import LEASH
from script import CONTROL, finish

with tempfile.TemporaryDirectory() as out:
    seed = "1" if CONTROL else "9500656"
    said = subprocess.run([LEASH, "sim", "--replay", seed, "--property", "persons", "--out", out],
                          capture_output=True, text=True).stdout
finish("hold ignored" in said, said.splitlines()[-1])
