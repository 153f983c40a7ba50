#!/usr/bin/env python3
"""Times "who drove on this version in these five minutes?" over many robot-days, cold and cached.

Each robot-day is a log of its own, of 96 MB, from log_day. Those in FOLDER are used again.
Every fourth robot drove on nav-2, and each answer is checked.

Example: bench/questions.py out/days --robots 1000
"""

import argparse
import csv
import os
import resource
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from runs import LEASH, ROOT

SPAN = ["--from", "2026-03-10T02:00:00Z", "--to", "2026-03-10T02:05:00Z"]


def write_day(top: Path, number: int) -> None:
    folder = top / f"s{number}" / "robot"
    if not (folder / "site.txt").exists():
        subprocess.run([ROOT / "build/bench/log_day/log_day", folder, "24", "500", "13",
                        str(number + 1), "nav-1" if number % 4 else "nav-2"],
                       check=True, stdout=subprocess.DEVNULL)
        (folder / "site.txt").write_text(f"s{number}\n")


def ask(what: str, *words: str | Path) -> None:
    before, began = resource.getrusage(resource.RUSAGE_CHILDREN), time.monotonic()
    subprocess.run([LEASH, "log", *words], check=True, stdout=subprocess.DEVNULL)
    took, use = time.monotonic() - began, resource.getrusage(resource.RUSAGE_CHILDREN)
    busy = use.ru_utime + use.ru_stime - before.ru_utime - before.ru_stime
    print(f"{what}: {took:.2f} s, {busy:.0f} core-seconds, "
          f"{(use.ru_inblock - before.ru_inblock) * 512 / 1e6:.0f} MB read", flush=True)


def empty_cache(top: Path) -> None:
    os.sync()
    for file in top.glob("*/*/*"):
        with file.open() as opened:
            os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--robots", type=int, default=1000)
    options = parser.parse_args()
    numbers = range(options.robots)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        list(pool.map(lambda number: write_day(options.folder, number), numbers))
    sites = [options.folder / f"s{number}" for number in numbers]
    with tempfile.NamedTemporaryFile("r") as tasks:
        for what, words in {"export --tasks": ["export", "--tasks", tasks.name],
                            "verify": ["verify"]}.items():
            empty_cache(options.folder)
            for cache in ("cold", "cached"):
                ask(f"{what} of {options.robots} robot-days, {cache}", *words, *sites, *SPAN)
                tasks.seek(0)
                drove = {row["site"] for row in csv.DictReader(tasks) if "nav-2" in row["models"]}
                if drove != {f"s{number}" for number in numbers[::4]}:
                    raise SystemExit(f"The answer is wrong: {sorted(drove)}")


if __name__ == "__main__":
    main()
