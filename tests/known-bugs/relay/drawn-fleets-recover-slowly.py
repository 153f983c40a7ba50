#!/usr/bin/python3
"""In the simulator, these drawn fleets must recover within the bounds once their faults have ended.

--control: other fleets.
"""
import subprocess
import sys

seeds = [1, 2] if "--control" in sys.argv else [3310571, 3320867, 3320981]
slow = [seed for seed in seeds
        if subprocess.run(["build/leash", "sim", "--search", "1", "--seed", str(seed),
                           "--property", "recovery"]).returncode != 0]
print(f"these recover too slowly: {slow}")
sys.exit(int(bool(slow)))
