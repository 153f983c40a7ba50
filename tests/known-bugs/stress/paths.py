"""A site whose paths to the relays can each delay, drop or double packets."""
import atexit
import heapq
import itertools
import json
import os
import select
import socket
import threading
from pathlib import Path

import rig.site
from rig import LEASH, Site, isolate, now, run


def padded(kilobytes):
    """A robot's `setup` that makes its frames so much larger, with JPEG comments."""
    return (f"jpeg = jpeg[:2] + (b'\\xff\\xfe\\x03\\xe6' + b'x' * 996) * {kilobytes} + jpeg[2:]\n")


class Line:
    """A rate with a queue before it. Calling it gives a packet's delays."""

    def __init__(self, mbit_s, queue_s=0.1, delay_s=0):
        self.mbit_s, self.queue_s, self.delay_s, self.free = mbit_s, queue_s, delay_s, 0

    def __call__(self, packet):
        time = now()
        if self.free - time > self.queue_s:
            return []
        self.free = max(self.free, time) + (len(packet) + 42) * 8e-6 / self.mbit_s
        return [self.free - time + self.delay_s]


class _Front:
    def __init__(self, site, index, port):
        self.site, self.index, self.target = site, index, ("127.0.0.1", port)
        self.front = self.bound()
        self.port = self.front.getsockname()[1]
        threading.Thread(target=self.run, daemon=True).start()

    @staticmethod
    def bound():
        made = socket.socket(type=socket.SOCK_DGRAM)
        made.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        made.bind(("127.0.0.1", 0))
        return made

    def name_of(self, port):
        rows = [
            line.split() for table in ("udp", "udp6") if Path(f"/proc/self/net/{table}").exists()
            for line in Path(f"/proc/self/net/{table}").read_text().splitlines()[1:]
        ]
        sockets = {f"socket:[{row[9]}]" for row in rows if int(row[1].split(":")[1], 16) == port}
        for process in reversed(self.site.started):
            for fd in Path(f"/proc/{process.pid}/fd").glob("*"):
                try:
                    if os.readlink(fd) in sockets:
                        return process.name
                except OSError:
                    pass
        return "other"

    def run(self):
        backs, clients, names, held, count = {}, {}, {}, [], itertools.count()
        while True:
            patience = max(0, held[0][0] - now()) if held else None
            for ready in select.select([self.front, *clients], [], [], patience)[0]:
                packet, sender = ready.recvfrom(65536)
                up = ready is self.front
                if up and sender not in backs:
                    backs[sender], names[sender] = self.bound(), self.name_of(sender[1])
                    clients[backs[sender]] = sender
                node = sender if up else clients[ready]
                way = (backs[node], self.target) if up else (self.front, node)
                for delay in self.site.fate(names[node], self.index, up, packet):
                    heapq.heappush(held, (now() + delay, next(count), way, packet))
            while held and held[0][0] <= now():
                _, _, (by, to), packet = heapq.heappop(held)
                by.sendto(packet, to)


def sound(node, relay, toward_relay, packet):
    return [0]


class PathSite(Site):
    """`fate(node, relay, toward_relay, packet)` gives a delay for each copy that arrives."""

    def __init__(self, **how):
        isolate()
        self.fate, indexes = sound, itertools.count()
        rig.site.Proxy = lambda port: _Front(self, next(indexes), port)
        super().__init__(proxied=True, **how)

    def report(self):
        return json.loads(self.status("--json", "--all").stdout)

    def steering(self):
        """The index of the relay that has most robots."""
        relays = self.report()["relays"]
        return int(max(relays, key=lambda relay: relay.get("robots") or 0)["name"].split("-")[1])

    def share(self, *names):
        """Makes this cluster a site of a region, and issues shared keys to these servers."""
        (self.folder / "region").mkdir()
        run("cp", "-p", "keyring.toml", "region/leeds.toml", cwd=self.folder)
        run(LEASH, "keys", "site", "region/leeds.toml", "--planned-slots", 64, "--relay",
            *self.dialled, cwd=self.folder)
        run(LEASH, "keys", "issue", "region", *names, "--role", "server", cwd=self.folder)
        run("cp", "-p", "region/leeds.toml", "keyring.toml", cwd=self.folder)
        for index, relay in enumerate(self.relays):
            relay.kill()
            relay.wait()
            self.start_relay(index)


def start_path_site(**how):
    site = PathSite(**how)
    atexit.register(site.close)
    return site


def findings(site):
    """Those of `leash status`, by cause."""
    return {one["cause"]: one for one in json.loads(site.status("--json").stdout)["findings"]}
