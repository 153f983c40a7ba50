"""Mosquitto with TLS, and npm's vda-5050-lib as the fleet manager."""
import fcntl
import json
import shutil
import subprocess
import threading
from datetime import datetime, timezone

from .basics import ROOT, free_port, need, run, wait_for

SOURCE = ROOT / "tests/real/rig/fleet_manager"
INSTALLED = ROOT / "build-checks/fleet_manager"
PATIENCE_S = 60


def _install():
    INSTALLED.mkdir(parents=True, exist_ok=True)
    wanted = (SOURCE / "package-lock.json").read_text()
    with open(INSTALLED / "installed", "a+") as installed:
        fcntl.flock(installed, fcntl.LOCK_EX)
        installed.seek(0)
        if installed.read() != wanted:
            shutil.copytree(SOURCE, INSTALLED, dirs_exist_ok=True)
            run("npm", "ci", "--ignore-scripts", "--no-audit", cwd=INSTALLED)
            installed.truncate(0)
            installed.write(wanted)


def certify(site, name, signed=True):
    by = ["-CA", "ca.crt", "-CAkey", "ca.key", "-addext", "subjectAltName=IP:127.0.0.1"]
    run("openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", f"/CN={name}",
        "-keyout", f"{name}.key", "-out", f"{name}.crt", *by * signed, cwd=site.folder)


def line(order, places, update=0, first=0, base=None):
    """An order along the x axis. Nodes are numbered from `first`, and released up to `base`."""
    numbers = range(first, first + len(places))
    base = numbers[-1] if base is None else base
    return {
        "orderId": order, "orderUpdateId": update,
        "nodes": [{"nodeId": f"n{k}", "sequenceId": 2 * k, "released": k <= base, "actions": [],
                   "nodePosition": {"x": x, "y": 0, "mapId": "floor"}}
                  for k, x in zip(numbers, places)],
        "edges": [{"edgeId": f"e{k}", "sequenceId": 2 * k - 1, "released": k <= base, "actions": [],
                   "startNodeId": f"n{k - 1}", "endNodeId": f"n{k}"} for k in numbers[1:]]}


class FleetManager:
    """Of one vehicle. Its broker asks for a certificate and a password."""

    def __init__(self, site, vehicle="robot-1", version="2.1.0", more=""):
        self.site, self.vehicle, self.version, self.events = site, vehicle, version, []
        self.port = free_port()
        self.url = f"mqtts://127.0.0.1:{self.port}"
        for name in "ca", "broker", "client":
            certify(site, name, signed=name != "ca")
        site.write("password", "pass word\r\n")
        run("mosquitto_passwd", "-c", "-b", "passwords", "user", "pass word", cwd=site.folder)
        site.write("broker.conf",
                   f"user root\npassword_file passwords\nlistener {self.port} 127.0.0.1\n"
                   "cafile ca.crt\ncertfile broker.crt\nkeyfile broker.key\n"
                   f"require_certificate true\n{more}")
        self.start_broker()
        need(wait_for(lambda: " running" in site.said("broker"), PATIENCE_S), "no broker started")
        self.master = site.spawn("master", "node", SOURCE / "master.js", self.url, version, vehicle,
                                 env={"NODE_PATH": str(INSTALLED / "node_modules")},
                                 stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        threading.Thread(target=self._read, daemon=True).start()
        self.hears("ready")

    def _read(self):
        for event in self.master.stdout:
            self.events.append(json.loads(event))

    def _do(self, *command):
        print(json.dumps(command), file=self.master.stdin, flush=True)

    def start_broker(self):
        self.broker = self.site.spawn("broker", "/usr/sbin/mosquitto", "-c", "broker.conf")

    def table(self, **keys):
        """For a robot's config."""
        keys = {"broker": self.url, "version": self.version, "ca_file": "ca.crt",
                "certificate_file": "client.crt", "key_file": "client.key", "username": "user",
                "password_file": "password", "map_id": "floor", "state_every_ms": 200,
                "instruction": "drive to x={x} y={y}", "length_m": 1, "width_m": 1, "height_m": 1,
                } | keys
        keys = {key: value for key, value in keys.items() if value is not None}
        return ("[vda5050]\n" + "".join(f"{key} = {json.dumps(keys[key])}\n" for key in keys)
                + 'actions = [{type = "pick", instruction = "pick up the {loadType}"}]\n')

    def heard(self, kind):
        return [what for each, what in list(self.events) if each == kind]

    def hears(self, kind, holds=bool):
        """Waits until the latest event of that kind is such, and gives it."""
        def latest():
            assert not self.heard("invalid")
            return [what for what in self.heard(kind)[-1:] if holds(what)]
        found = wait_for(latest, PATIENCE_S)
        assert found, (kind, self.heard(kind)[-1:], self.heard("state")[-1:],
                       self.site.said("master"))
        return found[0]

    def state(self, holds=bool):
        """Waits for a new state that is such."""
        before = len(self.heard("state"))
        self.hears("state", lambda _: len(self.heard("state")) > before)
        return self.hears("state", holds)

    def locates(self):
        return self.state(lambda state: state.get("agvPosition", {}).get("positionInitialized"))

    def sees_error(self, kind):
        return self.state(lambda state: any(one["errorType"] == kind for one in state["errors"]))

    def assign(self, order):
        """Gives a function that waits for the library's word on how the order ended."""
        self._do("order", order)
        return lambda: self.hears(f"{order['orderId']}.{order['orderUpdateId']}")

    def act(self, kind):
        """Waits for the instant action's end."""
        name = f"action-{len(self.events)}"
        self._do("act", {"actionType": kind, "actionId": name, "blockingType": "HARD"})
        return self.hears(name)

    def publish(self, topic, body, retain=False, qos=1):
        """With no check of it."""
        header = {"headerId": 0, "timestamp": f"{datetime.now(timezone.utc):%FT%T.%fZ}",
                  "version": self.version, "manufacturer": "leash", "serialNumber": self.vehicle}
        self._do("publish", topic, json.dumps(header | body), retain, qos)
        self.hears("published", topic.__eq__)


_install()  # On import, since a test may have left the network by the time that it needs this.
