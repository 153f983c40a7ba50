"""Starts a cluster on this machine, from keys and config files as a deployment has them."""

import random
import subprocess
import sys
from pathlib import Path

MODEL = """
[[servers]]
count = 1
model_version = "{version}"
median_ms = 280
says_done = true
"""
RELAY = """
name = "{name}"
address = "{address}"
listen = "{address}"
http = "{address}"
keyring = "keyring.toml"
relays = {relays}
"""
SERVER = """
key = "{name}.key"
relays = {relays}
slots = {slots}
[model]
url = "{url}"
output.kind = "velocities"
output.step_ms = 100
"""
ROBOT = """
key = "{name}.key"
relays = {relays}
priority = {weight}
hardware = "pretend"
pose_on_map = true  # All pretend pickers start at the map's origin.
[limits]
expire_after_ms = 1000
[log]
folder = "logs/{name}"
keep_days = 7
[vda5050]
broker = "mqtt://{broker[0]}:{broker[1]}"  # Off this machine, use mqtts://.
map_id = "floor"
instruction = "drive to x={{x}} y={{y}}"
node_tolerance_m = 0.6  # The model stops within 0.5.
length_m = 0.8
width_m = 0.5
height_m = 1.2
"""
BROKER = """
listener {broker[1]} {broker[0]}
allow_anonymous true
"""

Process = subprocess.Popen[str]


class Cluster:
    """Two relays to begin with. Each node's messages go to NAME.txt in the folder."""

    def __init__(self, leash: str, folder: Path) -> None:
        self.leash, self.folder = leash, folder
        self.nodes: dict[str, Process] = {}
        host = f"127.{random.randint(1, 250)}.{random.randint(1, 250)}.1"
        self.relays = [f"{host}:7300", f"{host}:7302"]
        self.broker = (host, 7304)
        self.run("keys", "init", "keyring.toml")

    def run(self, *arguments: str) -> str:
        done = subprocess.run([self.leash, *arguments], cwd=self.folder, text=True,
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        if done.returncode != 0:
            raise RuntimeError(f"leash {' '.join(arguments)} failed:\n{done.stdout}")
        return done.stdout

    def start(self, name: str, command: list[str], config: str, suffix: str = ".toml",
              **values: object) -> Process:
        text = config.format(name=name, relays=self.relays, **values)
        (self.folder / (name + suffix)).write_text(text)
        with open(self.folder / f"{name}.txt", "a") as messages:
            self.nodes[name] = subprocess.Popen(
                [*command, name + suffix], cwd=self.folder, text=True, bufsize=1,
                stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=messages)
        return self.nodes[name]

    def add_relays(self) -> None:
        for name, address in zip(["relay-a", "relay-b"], self.relays):
            self.start(name, [self.leash, "relay"], RELAY, address=address)

    def add_broker(self) -> None:
        self.start("broker", ["/usr/sbin/mosquitto", "-c"], BROKER, ".conf", broker=self.broker)

    def add_server(self, name: str, version: str, slots: int) -> None:
        serve = [self.leash, "fake-model", "openpi", "--port", "0", "--scenario"]
        model = self.start(f"{name}-model", serve, MODEL, version=version)
        assert model.stdout
        self.run("keys", "issue", "keyring.toml", name, "--role", "server")
        self.start(name, [self.leash, "server"], SERVER, slots=slots,
                   url=model.stdout.readline().strip())

    def add_robot(self, name: str, weight: int) -> None:
        self.run("keys", "issue", "keyring.toml", name, "--role", "robot", "--weight", "8")
        self.start_robot(name, weight)

    def start_robot(self, name: str, weight: int = 1) -> None:
        program = Path(__file__).resolve().with_name("robot.py")
        self.start(name, [sys.executable, str(program)], ROBOT, broker=self.broker, weight=weight)

    def add_operator(self, name: str) -> Path:
        self.run("keys", "issue", "keyring.toml", name, "--role", "operator")
        return self.folder / f"{name}.key"

    def stop(self, name: str) -> None:
        node = self.nodes.pop(name)
        node.terminate()
        if node.wait() != 0:
            raise RuntimeError(f"{name} failed:\n{(self.folder / f'{name}.txt').read_text()}")

    def kill(self, name: str) -> None:
        node = self.nodes.pop(name)
        node.kill()
        node.wait()

    def status(self, *flags: str) -> str:
        return subprocess.run([self.leash, "status", *self.relays, *flags], text=True,
                              stdout=subprocess.PIPE).stdout
