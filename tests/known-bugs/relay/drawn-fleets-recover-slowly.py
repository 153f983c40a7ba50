#!/usr/bin/python3
"""In the simulator, the saved fleets in fleets/ must keep the bounds of the search that drew them.

Each runs on its own seed. Those that seldom fail run on seven more.
--control: a fleet that does.
"""
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import ROOT, need
from script import CONTROL, finish

SELDOM = {"recovery-3300091", "recovery-3320821", "recovery-7710573"}


def failure(trial: tuple[Path, str]) -> str:
    file, seed = trial
    status = subprocess.run(["build/tests/search/retrial", file, seed]).returncode
    need(status in (0, 1), f"{file} could not be judged")
    return f"{file.stem} ({seed})" if status else ""


files = ([Path(ROOT, "tests/search/saved/recovery-7110.toml")] if CONTROL
         else sorted(Path(__file__).with_name("fleets").glob("*.toml")))
trials = [(file, seed) for file in files
          for seed in ["own", *("1234567" if file.stem in SELDOM else "")]]
with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
    slow = [name for name in pool.map(failure, trials) if name]
finish(slow, f"these fall short: {', '.join(slow) or 'none'}")
