#!/usr/bin/python3
"""In the simulator, a pool that batches must regain its pace after a slow spell.

--control: another fleet.
"""
import subprocess

from rig import LEASH
from script import CONTROL, finish

search = subprocess.run([LEASH, "sim", "--search", "1", "--seed", "1" if CONTROL else "46200010",
                         "--property", "recovery"], capture_output=True, text=True)
slow = [line for line in (search.stdout + search.stderr).splitlines() if "lasting slowness" in line]
assert slow or search.returncode == 0, search
finish(slow, slow[0] if slow else "it recovered")
