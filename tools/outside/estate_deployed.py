"""Deploys three zones of hubs and pods, their customers and one site, as docs/hubs.md says."""

import contextlib
import shutil
from pathlib import Path

from estate_record import (CUSTOMERS, FLEET, GPUS, OPERATORS, OWN, OWN_RELAYS, ROBOTS, VOTERS,
                           ZONES, ZONES_HUBS)
from history_record import SPEED
from history_region import HERE, Deployment


class Estate(Deployment):
    def __init__(self, folder: Path, stack: contextlib.ExitStack) -> None:
        super().__init__(folder, stack)
        self.master, self.keyrings = folder / "office/estate.toml", folder / "office/region"
        self._add_machine("office")
        self.keyrings.mkdir()
        sites: dict[str, tuple[str, ...]] = {**ZONES_HUBS, OWN: OWN_RELAYS}
        self.at = {relay: f"{self._add_machine(relay)}:7300"
                   for relays in sites.values() for relay in relays}
        self.archive = f"{self._add_machine('archive')}:7310"
        self.keys("estate", self.master, *self._flags("--hub", *VOTERS))
        for site, relays in sites.items():
            self.keys("init", self.keyrings / f"{site}.toml")
            self.keys("site", self.keyrings / f"{site}.toml", *self._flags("--relay", *relays),
                      "--planned-slots", "1" if site == OWN else "6")
        self.keys("issue", self.keyrings, "pool", "--role", "pool")
        self._add_operators()
        for site, relays in sites.items():
            for relay in relays:
                self._add_relay(relay, site)
        shutil.copy(self.master, folder / "archive")
        self._configure("archive", "archive", "folder = 'logs'", "keyring = 'estate.toml'",
                        "hardware = 'pretend'")
        for zone in ZONES:
            self._add_pod(f"pod-{zone}")
        for index, machine in enumerate(ROBOTS):
            self._add_robot(index, machine)

    def keys(self, *words: str | Path) -> None:
        """In the office, whose network leads only to these machines."""
        self.machines.must("office", f"cd {self.master.parent}; {self.leash.path} keys "
                           f"{' '.join(map(str, words))} >>keys.txt 2>&1")

    def relays_of(self, who: str) -> list[str]:
        return [self.at[relay] for relay in (OWN_RELAYS if who == OWN else VOTERS)]

    def _flags(self, flag: str, *relays: str) -> list[str]:
        return [word for relay in relays for word in (flag, self.at[relay])]

    def _give_key(self, machine: str, key: str, forged: bool) -> None:
        text = (self.master.parent / f"{key}.key").read_text()
        path = self.folder / machine / "node.key"
        path.touch(0o600)
        path.write_text(text.replace("c2/", "c1/") if forged else text)

    def _add_operators(self) -> None:
        for site, names in CUSTOMERS.items():
            self.keys("customer", self.master, site, *names)
        self.keys("issue", self.master, "c2/poser", "--role", "robot")
        self.keys("issue", self.master, "vendor", "c2/leaver", "--role", "operator")
        self.keys("issue", self.keyrings / f"{OWN}.toml", OPERATORS[OWN], "--role", "operator")
        self.keys("issue", self.keyrings / f"{OWN}.toml", "tray-1", "--role", "robot")
        for who, key in OPERATORS.items():
            self._add_machine(who)
            self._give_key(who, "c2/operator" if who == "forger" else key, who == "forger")

    def _add_relay(self, relay: str, site: str) -> None:
        shutil.copy(self.keyrings / f"{site}.toml", self.folder / relay)
        if site != OWN:
            shutil.copy(self.master, self.folder / relay)
        self._configure(relay, "relay", f"name = '{relay}'", f"address = '{self.at[relay]}'",
                        f"http = '{self.at[relay]}'", f"keyring = '{site}.toml'",
                        *["estate = 'estate.toml'"] * (site != OWN))

    def _add_pod(self, pod: str) -> None:
        self._add_machine(pod)
        self._give_key(pod, "pool", False)
        ports = {gpu: 8000 + index for index, gpu in enumerate(GPUS) if gpu.startswith(pod)}
        for gpu, port in ports.items():
            self.commands[f"{gpu}.model"] = ["/usr/bin/python3", HERE / "history/model.py",
                                             str(port - 8000), "nav-1", str(SPEED), str(port)]
        self._configure(pod, "server", "key = 'node.key'", f"replica = '{pod}'", "[model]",
                        f"urls = {[f'ws://127.0.0.1:{port}' for port in ports.values()]}",
                        "max_batch = 8", "image = { width = 16, height = 16 }",
                        "output = { kind = 'velocities', step_ms = 100 }")

    def _add_robot(self, index: int, machine: str) -> None:
        robot = ROBOTS[machine]
        self._add_machine(machine)
        key = robot.name if robot.site == OWN else f"{robot.key_of}/{robot.name}"
        self._give_key(machine, key, machine not in FLEET)
        config = self._configure(
            machine, "robot", "key = 'node.key'", f"relays = {self.relays_of(robot.site)}",
            "hardware = 'pretend'", "pose_on_map = true", "[log]", "folder = 'log'",
            "images_mb = 0",
            "keep_days = 1" if robot.site == OWN else f"archive = '{self.archive}'",
            "[limits]", "max_turn_accel = 400", "turn_brake = 400",
            "[keeper]", "udp = '127.0.0.1:7000'")
        self.commands[f"{machine}.base"] = ["chrt", "-f", "45",
                                            self.folder / "programs/build/keeper"]
        self.commands[machine] = [*self.python, HERE / "history/robot.py", config,
                                  str(self.began_us), str(index)]
