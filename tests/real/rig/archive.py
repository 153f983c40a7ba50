"""The test's handle on a `leash archive`."""
import json
import socket

from .basics import LEASH, free_port, need, wait_for


class Archive:
    """A robot sends to it if its `log` has the line `self.line`."""

    def __init__(self, site, more, keyring="keyring.toml", port=None, host="127.0.0.1"):
        self.site, self.host, self.port = site, host, port or free_port()
        self.folder = site.folder / "archive"
        self.line = f'archive = "{host}:{self.port}"'
        pretend = 'hardware = "pretend"\n'
        site.write("archive.toml", f'{pretend}folder = "archive"\nkeyring = "{keyring}"\n'
                                   f"relays = {json.dumps(site.dialled)}\n"
                                   f'listen = "{host}:{self.port}"\n{more}\n')
        self.start()

    def start(self, program=LEASH):
        self.process = self.site.spawn("archive", program, "archive", "archive.toml")
        need(wait_for(self.listens, 20), f"the archive did not start: {self.said()}")

    def listens(self):
        with socket.socket() as probe:
            return probe.connect_ex((self.host, self.port)) == 0

    def kill(self):
        self.process.kill()
        self.process.wait()

    def said(self):
        return self.site.said("archive")

    def log_of(self, robot):
        return self.folder / robot.name

    def segments_of(self, robot):
        return sorted(self.log_of(robot).glob("*.leashlog"))
