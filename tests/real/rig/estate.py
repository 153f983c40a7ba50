"""Hubs in several zones, and their customers."""
import json
import shutil

from .basics import LEASH, free_port, metrics, run
from .models import SMALL
from .robot import Robot
from .site import PRETEND


class Estate:
    """In the folder of a site with no relays. Each hub has a disk of its own, the folder hub-N, and
    is in the zone N modulo `zones`. The master keyring is estate.toml. With `voters`, only
    those are listed and started."""

    def __init__(self, site, hubs=2, zones=2, voters=None):
        self.site, self.folder = site, site.folder
        self.addresses = [f"127.0.0.1:{free_port()}" for _ in range(hubs)]
        self.zones = [self.addresses[zone::zones] for zone in range(zones)]
        self.hubs = [None] * hubs
        self.listed = [self.addresses[i] for i in voters or range(hubs)]
        self.keys("estate", *(word for address in self.listed for word in ("--hub", address)))
        site.write("pattern.toml",
                   f'{PRETEND}[log]\nfolder = "LOG"\nkeep_days = 1\nimages_mb = 0\n')
        for zone in range(zones):
            run(LEASH, "keys", "init", f"zone-{zone}.toml", cwd=self.folder)
        for i, address in enumerate(self.addresses):
            (self.folder / f"hub-{i}").mkdir()
            shutil.copy(self.folder / f"zone-{i % zones}.toml", self.folder / f"hub-{i}/zone.toml")
            site.write(f"hub-{i}/hub.toml",
                       f'name = "hub-{i}"\naddress = "{address}"\nlisten = "{address}"\n'
                       f'keyring = "zone.toml"\nestate = "estate.toml"\n'
                       f"relays = {json.dumps(self.zones[i % zones])}\n")
            self.install(i)
            if address in self.listed:
                self.start(i)

    def keys(self, verb, *words):
        return run(LEASH, "keys", verb, "estate.toml", *words, cwd=self.folder)

    def install(self, i):
        shutil.copy(self.folder / "estate.toml", self.folder / f"hub-{i}")

    def start(self, i):
        self.hubs[i] = self.site.spawn(f"hub-{i}", LEASH, "relay", f"hub-{i}/hub.toml")

    def kill(self, i):
        if self.hubs[i]:
            self.hubs[i].kill()
            self.hubs[i].wait()

    def steered(self, i):
        """How many robots are attached to that hub."""
        return sum(count for name, count in metrics(self.addresses[i]).items()
                   if name.startswith("leash_relay_robots{"))

    def serve(self, url, model=SMALL, slots=4):
        """Starts a server in each zone."""
        for zone, relays in enumerate(self.zones):
            name = f"gpu-{zone}"
            run(LEASH, "keys", "issue", f"zone-{zone}.toml", name, "--role", "server",
                cwd=self.folder)
            self.site.write(f"{name}.toml", f'key = "{name}.key"\nrelays = {json.dumps(relays)}\n'
                                            f'slots = {slots}\n[model]\nurl = "{url}"\n{model}')
            self.site.spawn(name, LEASH, "server", f"{name}.toml")

    def customer(self, site, *robots):
        self.keys("customer", site, *robots, "--config", "pattern.toml")

    def robot(self, name, log="", hubs=None):
        """Starts SITE/ROBOT on the config that `leash keys customer` wrote, with lines for [log].
        With `hubs`, it is given only those."""
        config = self.folder / f"{name}.toml"
        text = config.read_text().replace("LOG", f"{name.split('/')[1]}.log") + log
        if hubs:
            told = json.dumps([self.addresses[i] for i in hubs])
            text = text.replace(json.dumps(sorted(self.addresses)), told)
        config.write_text(text)
        self.site.robots.append(Robot(self.site, name, len(self.site.robots) + 1, "go", "", ()))
        return self.site.robots[-1]
