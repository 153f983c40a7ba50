#!/usr/bin/env python3
"""Runs a command, and notes every two seconds what this machine's processors did.

    bench/machines/sample.py out.usage leash run estate.toml --out out --machines ...

Each line of the file is JSON, with running totals. table.py reads such files.
"""

import argparse
import contextlib
import json
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

KINDS = ["user", "nice", "kernel", "idle", "disk", "irq", "softirq", "stolen"]


def by_program() -> Counter[str]:
    ticks: Counter[str] = Counter()
    for stat in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):  # The process has ended.
            head, tail = stat.read_text().rsplit(")", 1)
            ticks[head.split("(", 1)[1]] += sum(map(int, tail.split()[11:13]))
    return +ticks


def dropped_packets() -> int:
    names, counts = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines()
                     if line.startswith("Udp:"))
    return int(counts[names.index("InErrors")])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("file", type=argparse.FileType("w"))
    parser.add_argument("command", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    with subprocess.Popen(options.command) as process:
        while process.poll() is None:
            kinds = dict(zip(KINDS, map(int, Path("/proc/stat").read_text().split()[1:])))
            print(json.dumps({"at": time.time(), "kinds": kinds, "programs": by_program(),
                              "dropped": dropped_packets()}), file=options.file, flush=True)
            time.sleep(2)
    sys.exit(process.returncode)


if __name__ == "__main__":
    main()
