"""Machines on one computer: network namespaces around a router, which can lose packets silently.

The namespaces have no names and no way out, and end with their processes. Making them needs root.
"""

import contextlib
import itertools
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

from program import comes_true


class Machines:
    def __init__(self, folder: Path, stack: contextlib.ExitStack) -> None:
        self.folder, self.stack = folder, stack
        self.holders: dict[str, int] = {}
        self.addresses: dict[str, list[str]] = {}
        self.losses = itertools.count(1)
        self.add("router", 0)
        self.must("router", "sysctl -qw net.ipv4.ip_forward=1")

    def add(self, machine: str, interfaces: int = 1) -> None:
        """Its interfaces are net0, net1 and so on."""
        holder = self._spawn(machine, ["unshare", "--net", "cat"]).pid
        comes_true(lambda: not os.path.samefile(f"/proc/{holder}/ns/net", "/proc/self/ns/net"))
        self.holders[machine], self.addresses[machine] = holder, []
        self.must(machine, "ip link set lo up; sysctl -qw net.ipv4.conf.all.rp_filter=2")
        for index in range(interfaces):
            subnet, port = f"10.{len(self.holders)}.{index}", f"m{len(self.holders)}-{index}"
            self.addresses[machine].append(f"{subnet}.2")
            self.must("router", f"ip link add {port} up type veth peer name net{index} "
                      f"netns {holder}; ip address add {subnet}.1/24 dev {port}")
            self.must(machine, f"ip address add {subnet}.2/24 dev net{index}; ip link set "
                      f"net{index} up; ip route add default via {subnet}.1 metric {index + 1}")

    def on(self, machine: str, *command: str | Path) -> list[str | Path]:
        return ["nsenter", "--net", "--target", str(self.holders[machine]), *command]

    def must(self, machine: str, script: str) -> None:
        subprocess.run(self.on(machine, "sh", "-ec", script), check=True)

    def start(self, name: str, machine: str, *command: str | Path) -> "subprocess.Popen[bytes]":
        """Its output is added to NAME.txt."""
        return self._spawn(name, self.on(machine, *command))

    @contextlib.contextmanager
    def losing(self, paths: list[tuple[str, str]]) -> Iterator[None]:
        """Drops what goes from each pair's first address to its second. Either may be "all"."""
        def rules(verb: str) -> None:
            subprocess.run(self.on("router", "ip", "-batch", "-"), check=True, text=True, input=(
                "".join(f"rule {verb} priority {loss} from {one} to {two} blackhole\n"
                        for one, two in paths)))

        loss = next(self.losses)
        rules("add")
        yield
        rules("del")

    def _spawn(self, name: str, command: list[str | Path]) -> "subprocess.Popen[bytes]":
        with (self.folder / f"{name}.txt").open("ab") as output:
            process = self.stack.enter_context(subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=output, stderr=output, bufsize=0))
        self.stack.callback(process.kill)
        return process
