#!/usr/bin/python3
"""In the simulator, the saved fleets in fleets/ must keep the bounds of the search that drew them.

Each runs on its own seed, and on any others that SEEDS names, such as SEEDS="1 2 3".
--control: a fleet that does.
"""
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path

from rig import ROOT
from script import CONTROL, finish, need


def failure(trial: tuple[Path, str]) -> str:
    file, seed = trial
    status = subprocess.run(["build/tests/search/retrial", file, seed]).returncode
    need(status in (0, 1), f"{file} could not be judged")
    return f"{file.stem} ({seed})" if status else ""


files = ([Path(ROOT, "tests/search/saved/recovery-7110.toml")] if CONTROL
         else sorted(Path(__file__).with_name("fleets").glob("*.toml")))
seeds = ["own", *os.environ.get("SEEDS", "").split()]
with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
    slow = [name for name in pool.map(failure, product(files, seeds)) if name]
finish(slow, f"these fall short: {', '.join(slow) or 'none'}")
