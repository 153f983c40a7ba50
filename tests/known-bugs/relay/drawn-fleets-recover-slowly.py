#!/usr/bin/python3
"""In the simulator, a drawn fleet must recover in time once its relays are no longer overloaded.

--control: another fleet.
"""
import subprocess
import sys

seed = "1" if "--control" in sys.argv else "910845"
sys.exit(subprocess.run(["build/leash", "sim", "--search", "1", "--seed", seed,
                         "--property", "recovery"]).returncode)
