#!/usr/bin/python3
"""In the simulator, four robots pinned to seven slots must make 80% of the others' speed.

--control: another fleet of that kind.
"""
import subprocess
import sys

seed = "1" if "--control" in sys.argv else "770384"
sys.exit(subprocess.run(["build/leash", "sim", "--search", "1", "--seed", seed,
                         "--property", "pinned-robots"]).returncode)
