#!/usr/bin/python3
"""In the simulator, a whole pool of batching servers restarts. Robots must drive within 2 s.

--control: another fleet.
"""
import subprocess
import sys

seed = "1" if "--control" in sys.argv else "7710041"
sys.exit(subprocess.run(["build/leash", "sim", "--search", "1", "--seed", seed,
                         "--property", "recovery"]).returncode)
