"""Deploys two sites with a shared pool and one archive, as docs/sites.md says.

Each node has a machine, whose disk is the folder of its name.
"""

import contextlib
import shutil
import signal
import subprocess
from pathlib import Path

from deployed import build
from history_record import ROBOTS, ROS, SERVERS, SITES, SPEED, VDA
from machines import Machines
from program import Leash
from witness import now_us

HERE = Path(__file__).resolve().parent
LOOPBACK_DDS = ("CYCLONEDDS_URI=<General><Interfaces><NetworkInterface address='127.0.0.1'/>"
                "</Interfaces></General>")


class Deployment:
    def __init__(self, folder: Path, stack: contextlib.ExitStack) -> None:
        self.folder, self.leash = folder, Leash(folder / "prefix/bin/leash")
        build(shutil.copytree(HERE / "history", folder / "programs"), folder / "prefix")
        self.machines = Machines(folder, stack)
        self.commands: dict[str, list[str | Path]] = {}  # By MACHINE, or MACHINE.PART.
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.began_us = now_us()
        module = next(folder.glob("prefix/lib/**/leash/__init__.pyi")).parent.parent
        self.python = ["env", f"PYTHONPATH={module}:{folder}/prefix/share/leash/examples/robot",
                       "/usr/bin/python3"]

    def boot(self, name: str) -> None:
        self.running[name] = self.machines.start(name, name.partition(".")[0], *self.commands[name])

    def end(self, name: str, how: signal.Signals) -> int:
        self.running[name].send_signal(how)
        return self.running[name].wait()

    def _add_machine(self, machine: str, interfaces: int = 1) -> str:
        (self.folder / machine).mkdir()
        self.machines.add(machine, interfaces)
        return self.machines.addresses[machine][0]

    def _configure(self, machine: str, role: str, *lines: str) -> Path:
        config = self.folder / machine / "node.toml"
        config.write_text("\n".join([*lines, ""]))
        self.commands[machine] = [self.leash.path, role, config]
        return config


class Region(Deployment):
    def __init__(self, folder: Path, stack: contextlib.ExitStack) -> None:
        super().__init__(folder, stack)
        self.keyrings = folder / "keyrings"
        self.keyrings.mkdir()
        self.relays: dict[str, list[str]] = {}
        for site in SITES:
            self._add_site(site)
        self._add_machine("archive")
        shutil.copytree(self.keyrings, folder / "archive/keyrings")
        self._configure("archive", "archive", "folder = 'logs'", "keyring = 'keyrings'",
                        "hardware = 'pretend'")
        self._add_broker()
        self._add_machine("desk")
        self._issue("desk", "", "desk", "operator")
        self._issue("desk", "leeds", "visitor", "operator")
        self._issue("desk", "leeds", "leaver", "operator")
        for site, relays in SITES.items():
            for relay in relays:
                shutil.copy(self.keyrings / f"{site}.toml", folder / relay)
        self._issue("desk", "", "zone", "pool")
        for index, machine in enumerate(SERVERS):
            self._add_server(index, machine)
        for index, machine in enumerate(ROBOTS):
            self._add_robot(index, machine)

    def _issue(self, machine: str, site: str, name: str, role: str) -> None:
        self.leash.must("keys", "issue", self.keyrings / f"{site}.toml" if site else self.keyrings,
                        name, "--role", role, "--out", self.folder / machine)

    def _add_broker(self) -> None:
        at, config = self._add_machine("broker"), self.folder / "broker/mosquitto.conf"
        config.write_text(f"listener 1883 {at}\nallow_anonymous true\nuser root\n")
        self.commands["broker"] = ["/usr/sbin/mosquitto", "-c", config]
        self.commands["broker.manager"] = ["/usr/bin/python3", HERE / "history/manager.py", at,
                                           ROBOTS[VDA].name]

    def _add_site(self, site: str) -> None:
        keyring = self.keyrings / f"{site}.toml"
        self.relays[site] = [f"{self._add_machine(relay)}:7300" for relay in SITES[site]]
        self.leash.must("keys", "init", keyring)
        self.leash.must("keys", "site", keyring, "--planned-slots", "8",
                        *(word for at in self.relays[site] for word in ("--relay", at)))
        for relay, at in zip(SITES[site], self.relays[site]):
            self._configure(relay, "relay", f"name = '{relay}'", f"address = '{at}'",
                            f"http = '{at}'", f"keyring = '{site}.toml'",
                            f"relays = {self.relays[site]}")

    def _add_server(self, index: int, machine: str) -> None:
        self._add_machine(machine)
        if machine.startswith("pod"):
            shutil.copy(self.folder / "desk/zone.key", self.folder / machine)
            lines = ["key = 'zone.key'", f"replica = '{machine}'"]
        else:
            self._issue(machine, "leeds", machine, "server")
            lines = [f"key = '{machine}.key'",
                     f"relays = {self.relays['york' if machine == 'stray' else 'leeds']}"]
        self.commands[f"{machine}.model"] = ["/usr/bin/python3", HERE / "history/model.py",
                                             str(index), SERVERS[machine].version, str(SPEED)]
        slots = max(1, len(SERVERS[machine].sites))  # So few that frames must share calls.
        self._configure(machine, "server", *lines, f"slots = {slots}", "[model]", "max_batch = 8",
                        "url = 'ws://127.0.0.1:8000'", "image = { width = 16, height = 16 }",
                        "output = { kind = 'velocities', step_ms = 100 }")

    def _add_robot(self, index: int, machine: str) -> None:
        robot, programs = ROBOTS[machine], self.folder / "programs/build"
        self._add_machine(machine, robot.radios)
        self._issue(machine, robot.key_of, robot.name, "robot")
        base = (["base_timeout_ms = 50", "[ros]", "cmd_vel_timeout_ms = 40", "base_limiter = true",
                 "discovery = 'loopback'", "image_stamp_lag_ms = 0"] if machine == ROS else
                ["[keeper]", "udp = '127.0.0.1:7000'"])
        if machine == VDA:
            base += ["[vda5050]", f"broker = 'mqtt://{self.machines.addresses['broker'][0]}'",
                     "map_id = 'floor'", f"instruction = 'robot {index} to {{x}}'",
                     "length_m = 0.8", "width_m = 0.5", "height_m = 1"]
        config = self._configure(
            machine, "robot", f"key = '{robot.name}.key'", f"relays = {self.relays[robot.site]}",
            "hardware = 'pretend'", "pose_on_map = true",
            *["interfaces = ['net0', 'net1']"] * (robot.radios > 1),
            "[log]", "folder = 'log'", "images_mb = 0",
            f"archive = '{self.machines.addresses['archive'][0]}:7310'",
            "[limits]", "max_turn_accel = 400", "turn_brake = 400", *base)
        if machine == ROS:
            picture = self.folder / "grey.jpg"
            picture.write_bytes(subprocess.check_output(
                [*self.python, "-c", "import os, pretend; os.write(1, pretend.take_picture())"]))
            node: list[str | Path] = ["chrt", "-f", "30", "env", LOOPBACK_DDS,
                                      programs / "ros-node"]
            self.commands[f"{machine}.base"] = [*node, "base", str(self.began_us), picture,
                                                f"robot {index}"]
            for role in ("stop", "hold", "limit"):
                self.commands[f"{machine}.{role}"] = [*node, role]
        else:
            self.commands[f"{machine}.base"] = ["chrt", "-f", "45", programs / "keeper"]
            self.commands[machine] = [*self.python, HERE / "history/robot.py", config,
                                      str(self.began_us), str(index), *["vda"] * (machine == VDA)]
