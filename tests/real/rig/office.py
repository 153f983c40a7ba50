"""A region's office, and sites on this machine whose lines to the office can be cut."""
import json
import shutil
import signal

from .basics import LEASH, free_port, need, run, wait_for
from .models import Kserve, slow, steady
from .network import Proxy
from .orders import kill, serve
from .site import SMALL


class Office:
    """`relays` gives each site's number of relays. With any, the operators are `desk` and
    `watcher`."""

    def __init__(self, make_site, **relays):
        self.make_site, self.hub, self.sites = make_site, make_site(relays=0), {}
        (self.hub.folder / "region").mkdir()
        for name, count in relays.items():
            self.plan(name, count)
        if relays:
            self.issue("desk", "watcher")
        for name in relays:
            self.start(name)

    def __getitem__(self, name):
        return self.sites[name]

    def keys(self, *words):
        return run(LEASH, "keys", *words, cwd=self.hub.folder)

    def issue(self, *words):
        return self.keys("issue", "region", *words, "--role", "operator")

    def plan(self, name, relays=1):
        site = self.sites[name] = self.make_site(relays=relays)
        kill(*site.relays)
        site.lines = [Proxy(int(address.split(":")[1])) for address in site.addresses]
        for node in "robot-1", "server-1":
            site.issue(node, node[:-2])
        shutil.copy(site.folder / "keyring.toml", self.hub.folder / f"region/{name}.toml")
        self.keys("site", f"region/{name}.toml", "--planned-slots", 1,
                  "--relay", *[f"127.0.0.1:{line.port}" for line in site.lines])

    def install(self, name):
        site = self.sites[name]
        shutil.copy(self.hub.folder / f"region/{name}.toml", site.folder / "new")
        (site.folder / "new").replace(site.folder / "keyring.toml")
        for relay in site.relays:
            if relay.poll() is None:
                reloads = site.said(relay.name).count("reloaded")
                relay.send_signal(signal.SIGHUP)
                need(wait_for(lambda: site.said(relay.name).count("reloaded") > reloads, 20),
                     site.said(relay.name))

    def start(self, name):
        site = self.sites[name]
        self.install(name)
        for i in range(len(site.relays)):
            site.start_relay(i)
        serve(site)
        need(wait_for(lambda: "nav/1" in site.status().stdout, 20), f"{name} has no server")

    def share_a_server(self):
        """It reaches the sites by the same lines as the office."""
        self.keys("issue", "region", "zone", "--role", "pool")
        self.hub.write("zone.toml", f'key = "zone.key"\nhttp = "127.0.0.1:{free_port()}"\n[model]\n'
                                    f'url = "{Kserve(slow(0.05, steady(0.5))).url}"\n{SMALL}')
        return self.hub.spawn("zone", LEASH, "server", "zone.toml")

    def cut(self, name, is_cut=True):
        for line in self.sites[name].lines:
            line.passes = lambda *_: not is_cut

    def run(self, *words, key="desk"):
        return self.hub.leash("order", *words, "--key", f"{key}.key")

    def __call__(self, *words, exit=0, **how):
        """The JSON of a command that must end so."""
        done = self.run(*words, "--json", **how)
        assert done.returncode == exit, done.stdout + done.stderr
        return json.loads(done.stdout)

    def give(self, *words, **how):
        return self(*words, "--why", "a test", **how)["id"]

    def give_but_not_to(self, name, *words):
        self.cut(name)
        order = self.give(*words, "--timeout", 1, exit=5)
        self.cut(name, False)
        return order

    def in_force(self):
        """By id, each order's sites."""
        return {order["id"]: order["in_force_at"] for order in self("list")}

    def watch(self):
        """Returns once the watcher has made its first round."""
        listen = f"127.0.0.1:{free_port()}"
        sites = [f"{name}={site.addresses[0]}" for name, site in self.sites.items()]
        self.hub.spawn("watch", LEASH, "watch", *sites, "--key", "watcher.key", "--listen", listen)
        need(wait_for(lambda: listen in self.hub.said("watch"), 60), self.hub.said("watch"))
