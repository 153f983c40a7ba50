#!/usr/bin/env python3
"""Prints where the machines' time went in a run, from the files that sample.py wrote.

    bench/machines/table.py */out.usage

Figures are percentages of all processors. `nodes`, `lab` and `other` divide user and kernel time by
program. By default it takes the seconds that the estate measures, from its first node's start.
"""

import argparse
import json
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path

NODES = {"leash-robot": "robots", "leash-crowd": "robots", "leash-relay": "relays",
         "leash-server": "servers"}
COLUMNS = ["user", "kernel", "disk", "idle", "stolen", "nodes", "lab", "other"]
COUNTED_AS = {"nice": "user", "irq": "kernel", "softirq": "kernel"}


@dataclass
class Machine:
    file: Path
    role: str
    percent: Counter[str]  # Of all its processors.
    dropped: int


def read(file: Path, from_s: float, until_s: float) -> Machine:
    samples = [one for one in map(json.loads, file.read_text().splitlines())
               if NODES.keys() & one["programs"].keys()]
    first, *_, last = (one for one in samples if from_s <= one["at"] - samples[0]["at"] <= until_s)
    ticks: Counter[str] = Counter()
    for kind, total in last["kinds"].items():
        ticks[COUNTED_AS.get(kind, kind)] += total - first["kinds"][kind]
    whole = ticks.total()
    for name, used in (Counter(last["programs"]) - Counter(first["programs"])).items():
        if name.startswith("leash"):
            ticks["nodes" if name in NODES else "lab"] += used
    ticks["other"] = max(0, ticks["user"] + ticks["kernel"] - ticks["nodes"] - ticks["lab"])
    role = " and ".join(sorted({NODES[name] for name in last["programs"] if name in NODES}))
    return Machine(file, role, Counter({key: 100 * used // whole for key, used in ticks.items()}),
                   last["dropped"] - first["dropped"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("files", type=Path, nargs="+")
    parser.add_argument("--from-s", type=float, default=20)
    parser.add_argument("--until-s", type=float, default=58)
    options = parser.parse_args()
    roles: dict[str, list[Machine]] = defaultdict(list)
    for file in options.files:
        machine = read(file, options.from_s, options.until_s)
        roles[machine.role].append(machine)
    print("| machines |", " | ".join(COLUMNS), "| stolen: half, 90%, worst | packets dropped |")
    print("| --- " * (len(COLUMNS) + 3) + "|")
    for role, machines in sorted(roles.items()):
        count = len(machines)
        means = [round(sum(one.percent[key] for one in machines) / count) for key in COLUMNS]
        stolen = sorted(one.percent["stolen"] for one in machines)
        print(f"| {count} of {role} |", " | ".join(map(str, means)),
              f"| {stolen[count // 2]}, {stolen[count * 9 // 10]}, {stolen[-1]}",
              f"| {sum(one.dropped for one in machines)} |")


if __name__ == "__main__":
    main()
