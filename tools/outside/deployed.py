"""Sets up a small cluster on loopback as the docs say, and drives the example robot through it."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
from itertools import pairwise
from pathlib import Path
from typing import Any

from findings import Findings
from program import Leash, comes_true, started
from tables import small_table


def install(release: Path, scratch: Path) -> None:
    """From a build folder or an installed prefix, into scratch/prefix."""
    if (release / "bin").exists():
        shutil.copytree(release, scratch / "prefix", symlinks=True)
    else:
        subprocess.run(["cmake", "--install", release, "--prefix", scratch / "prefix"], check=True,
                       stdout=subprocess.DEVNULL)


def build(source: Path, prefix: Path) -> None:
    commands: list[list[str | Path]] = [
        ["cmake", "-S", source, "-B", source / "build", f"-DCMAKE_PREFIX_PATH={prefix}"],
        ["cmake", "--build", source / "build"]]
    for command in commands:
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def free_address() -> str:
    """Free for TCP and UDP, and still so when its node restarts.

    The kernel gives out no port below its ephemeral range, and other checks see the claim.
    PORTS=LOW-HIGH in the environment chooses another range.
    """
    ephemeral = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
    low, high = map(int, os.environ.get("PORTS", f"1025-{ephemeral - 1}").split("-"))
    for port in range(high, low - 1, -1):
        claim = socket.socket(socket.AF_UNIX)
        with socket.socket() as stream, socket.socket(type=socket.SOCK_DGRAM) as datagram:
            try:
                claim.bind(f"\0leash-outside-{port}")
                stream.bind(("127.0.0.1", port))
                datagram.bind(("127.0.0.1", port))
            except OSError:
                claim.close()
                continue
        claim.detach()  # It lasts as long as this process.
        return f"127.0.0.1:{port}"
    raise RuntimeError(f"no port from {low} to {high} is free")


def free_port() -> str:
    return free_address().partition(":")[2]


class Processes:
    """Named programs, whose output goes to files in one folder. None outlives the stack."""

    def __init__(self, folder: Path, stack: contextlib.ExitStack) -> None:
        self.folder, self.stack = folder, stack
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}

    def start(self, name: str, *command: str | Path) -> None:
        self.nodes[name] = self.stack.enter_context(started(self.folder / f"{name}.txt", *command))

    def end(self, name: str, how: signal.Signals) -> int:
        self.nodes[name].send_signal(how)
        return self.nodes[name].wait()

    def said(self, name: str) -> str:
        return (self.folder / f"{name}.txt").read_text()


class Site(Processes):
    """Two relays, a server with the fake model, and a robot."""

    def __init__(self, scratch: Path, stack: contextlib.ExitStack) -> None:
        super().__init__(scratch, stack)
        build(shutil.copytree(scratch / "prefix/share/leash/examples/robot", scratch / "robot"),
              scratch / "prefix")
        self.leash = Leash(scratch / "prefix/bin/leash")
        self.keyring, self.log = scratch / "keyring.toml", scratch / "robot/log"
        self.addresses = {"relay-a": free_address(), "relay-b": free_address()}

        self.leash.must("keys", "init", self.keyring)
        self.issue("gpu-1", "server", scratch / "server.key")
        self.issue("picker-1", "robot", scratch / "robot/robot.key")
        self.port = free_port()
        first, etc = self.addresses["relay-a"], scratch / "prefix/share/leash/etc"
        both = '", "'.join(self.addresses.values())
        for name, address in self.addresses.items():
            self.configure(etc / "relay.toml", f"{name}.toml", {
                "relay-a.example:7300": address, '"relay-a"': f'"{name}"',
                '#relays = ["relay-b.example:7300"]': f'relays = ["{first}"]',
                '#listen = "[::]:7300"': f'listen = "{address}"'})
        self.configure(etc / "server.toml", "gpu-1.toml", {
            "relay-a.example:7300": both, "#slots = 1": "slots = 8", ":8000": f":{self.port}",
            "#kind": "kind", "#step_ms": "step_ms"})
        self.configure(scratch / "robot/robot.toml", "robot/robot.toml",
                       {"relay-a.example:7300": both})

    def issue(self, name: str, role: str, to: Path) -> None:
        self.leash.must("keys", "issue", self.keyring, name, "--role", role, "--out", self.folder)
        (self.folder / f"{name}.key").replace(to)

    def configure(self, source: Path, name: str, changes: dict[str, str]) -> None:
        text = source.read_text()
        for old, new in changes.items():
            if old not in text:
                raise RuntimeError(f"{source} has no {old}")
            text = text.replace(old, new)
        (self.folder / name).write_text(text)

    def start_node(self, role: str, name: str) -> None:
        self.start(name, self.leash.path, role, self.folder / f"{name}.toml")

    def start_model(self, version: str) -> None:
        (self.folder / "model.toml").write_text(f'[[servers]]\nmodel_version = "{version}"\n')
        self.start("model", self.leash.path, "fake-model", "openpi", "--port", self.port,
                   "--scenario", self.folder / "model.toml")

    def start_robot(self, metres: int) -> None:
        self.start("robot", self.folder / "robot/build/pretend-robot",
                   self.folder / "robot/robot.toml", str(metres), "1")

    def status(self) -> dict[str, Any]:
        status, text = self.leash("status", "--json", *self.addresses.values())
        return dict(json.loads(text)) if status in (0, 4, 5) else {}

    def ticks(self) -> list[dict[str, str]]:
        """The planned ticks that the robot's log has confirmed so far."""
        path = self.folder / "ticks.csv"
        path.unlink(missing_ok=True)
        self.leash("log", "export", self.log, "--csv", path)
        return [row for row in (small_table(path) if path.exists() else [])
                if row["source"] == "plan" and row["confirmed"] == "1"]

    def drives(self, **cells: str) -> bool:
        """Whether it drives for another second, on plans with these cells in the log."""
        known = len(self.ticks())
        return comes_true(
            lambda: sum(cells.items() <= row.items() for row in self.ticks()[known:]) >= 50)


def check_deployed(release: Path, scratch: Path) -> Findings:
    findings = Findings()

    def expect(what: str, kept: object) -> None:
        if not kept:
            findings.add("deployed", what)

    install(release, scratch)
    with contextlib.ExitStack() as stack:
        site = Site(scratch, stack)
        leash = site.leash
        expect("status exits with 2 while no relay runs",
               leash("status", site.addresses["relay-a"])[0] == 2)
        expect("--check exits with 2 while the model is down",
               leash("server", scratch / "gpu-1.toml", "--check")[0] == 2)

        # Each node starts before what it needs.
        site.start_robot(500)
        site.start_node("server", "gpu-1")
        site.start_node("relay", "relay-b")
        site.start_node("relay", "relay-a")
        site.start_model("nav-1")
        if not site.drives(model_version="nav-1", server="gpu-1"):
            expect("the robot drives", False)
            return findings
        expect("status shows the robot, both relays and all slots", comes_true(
            lambda: (status := site.status()) and status["robots"]["driving"] == 1
            and [relay["state"] != "silent" for relay in status["relays"]] == [True, True]
            and sum(relay["slots"] for relay in status["relays"]) == 8))

        for how in (signal.SIGKILL, signal.SIGTERM):
            used = site.ticks()[-1]["relay"]
            status = site.end(used, how)
            expect("a drained relay exits with 0", how == signal.SIGKILL or status == 0)
            expect(f"the other relay takes over after {how.name}",
                   site.drives(relay=min(site.addresses.keys() - {used})))
            site.start_node("relay", used)

        site.end("model", signal.SIGKILL)
        site.start_model("nav-2")
        expect("a swapped model is logged as itself", site.drives(model_version="nav-2"))

        leash.must("keys", "revoke", site.keyring, "picker-1")
        for name in site.addresses:
            site.nodes[name].send_signal(signal.SIGHUP)
        expect("a revoked robot is told",
               comes_true(lambda: "accept the key" in site.said("robot")))
        known = len(site.ticks())
        site.status()  # It takes two seconds.
        expect("a revoked robot gets no plan", len(site.ticks()) == known)

        site.end("robot", signal.SIGKILL)
        site.issue("picker-1", "robot", scratch / "robot/robot.key")
        site.start_robot(4)
        expect("with a new key it arrives", comes_true(lambda: "arrived" in site.said("robot")))
        comes_true(lambda: site.nodes["robot"].poll() is not None)
        expect("a drained server exits with 0", site.end("gpu-1", signal.SIGTERM) == 0)

        ticks = site.ticks()
        expect("frames and epochs rise", all(
            one["boot"] != two["boot"] or all(int(one[key]) <= int(two[key])
                                              for key in ("frame", "epoch"))
            for one, two in pairwise(ticks)))
        expect("the log verifies", leash("log", "verify", site.log)[0] == 0)
        status, said = leash("audit", site.log)
        expect(f"the log passes the audit: {said[-400:]}", status == 0)
        tick = next(row for before, row, after in zip(ticks, ticks[1:], ticks[2:])
                    if before["frame"] == after["frame"] and row["model_version"] == "nav-2")
        said = leash("log", "at", site.log, tick["time"])[1]
        expect(f"`log at` names the frame, model and relay: {said}",
               all(tick[key] in said for key in ("frame", "model_version", "server", "relay")))
    return findings


def check_upgrade(older: Path, release: Path, scratch: Path, order: tuple[str, ...]) -> Findings:
    """A site of the older release keeps its files, and drives after each node's upgrade."""
    findings, new = Findings(), scratch / "new"
    new.mkdir(parents=True)
    install(older, scratch)
    install(release, new)
    build(shutil.copytree(scratch / "prefix/share/leash/examples/robot", new / "robot"),
          new / "prefix")
    with contextlib.ExitStack() as stack:
        site = Site(scratch, stack)
        roles = {"gpu-1": "server", "relay-a": "relay", "relay-b": "relay"}
        site.start_model("nav-1")
        site.start_robot(500)
        for name, role in roles.items():
            site.start_node(role, name)
        if not site.drives():
            findings.add("upgrade", "the older site does not drive")
        site.leash = Leash(new / "prefix/bin/leash")
        for name in order:
            site.end(name, signal.SIGTERM)
            if name in site.addresses and not site.drives():
                findings.add("upgrade", f"the other relay does not take over from {name}")
            if name == "robot":
                site.start(name, new / "robot/build/pretend-robot", scratch / "robot/robot.toml",
                           "500", "1")
            else:
                site.start_node(roles[name], name)
            if not site.drives() or not site.status():
                findings.add("upgrade", f"no plan or no status after {name}, of {order}")
        site.end("robot", signal.SIGTERM)
        if site.leash("log", "verify", site.log)[0] != 0:
            findings.add("upgrade", "the log of both releases does not verify")
    return findings
