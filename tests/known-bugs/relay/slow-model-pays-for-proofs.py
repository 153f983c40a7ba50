#!/usr/bin/python3
"""In the simulator, allowing batches must cost a fleet on a 360 ms model under 3% of its metres.

--control: another fleet.
"""
import subprocess
import sys

seed = "1" if "--control" in sys.argv else "7720090"
sys.exit(subprocess.run(["build/leash", "sim", "--search", "1", "--seed", seed,
                         "--property", "batching"]).returncode)
