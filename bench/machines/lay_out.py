#!/usr/bin/env python3
"""Prints the --place flags that spread a scenario over many machines, one flag a line.

    bench/estate.py --times 20 --pod 8 >estate.toml
    leash run estate.toml --machines ... $(bench/machines/lay_out.py estate.toml 70 45 20) ...

The machines come in that order: those of robots, of relays and of servers. A place's robots stay
together, so their radio and line run beside them, and a packet changes machine once.
"""

import argparse
import itertools
import tomllib
from collections import Counter
from collections.abc import Iterator
from typing import Any


def rules(keys: dict[str, Any], robots: int, relays: int, servers: int) -> Iterator[str]:
    sizes: Counter[str] = Counter()
    for group in keys["robots"]:
        sizes[group["place"]] += group["count"]
    loads, homes = [0] * robots, {}
    for place, size in sizes.most_common():
        homes[place] = loads.index(min(loads))
        loads[homes[place]] += size
    yield from (f"{group['name']}={homes[group['place']]}" for group in keys["robots"])

    machines = itertools.cycle(range(robots, robots + relays))
    for table in keys["places"]:
        for number in range(table.get("relays", 2)):
            yield f"{table['name']}-relays:{number}={next(machines)}"

    machines = itertools.cycle(range(robots + relays, robots + relays + servers))
    for group in keys["servers"]:
        count = group["count"]
        pods = -(-count // group.get("pod", 1))
        # A pod goes whole, wherever any of its GPUs is put.
        for pod in range(pods):
            yield f"{group['name']}:{-(-pod * count // pods)}={next(machines)}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", type=argparse.FileType("rb"), help="with places")
    for kind in "robots", "relays", "servers":
        parser.add_argument(kind, type=int, help=f"how many machines run {kind}")
    options = parser.parse_args()
    for rule in rules(tomllib.load(options.scenario), options.robots, options.relays,
                      options.servers):
        print(f"--place={rule}")


if __name__ == "__main__":
    main()
