#!/usr/bin/python3
"""In the simulator, two GPUs must drive a fleet about as far in a pod as each by itself.

--control: the search's fleet of another seed.
"""
import subprocess

from rig import LEASH
from script import CONTROL, finish

said = subprocess.run([LEASH, "sim", "--search", "1", "--property", "pooling", "--seed",
                       "9410001" if CONTROL else "9410022"], capture_output=True, text=True).stdout
finish("lost metres" in said, said.splitlines()[0])
