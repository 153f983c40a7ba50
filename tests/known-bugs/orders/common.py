"""What the scripts about orders share."""
import atexit
import json
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

from rig import LEASH, Proxy, Site, need, now, run, wait_for
from rig.orders import kill, serve


def new_site(**how):
    site = Site(**how)
    atexit.register(site.close)
    return site


def watch(robot, seconds):
    """The metres that it drives in that time."""
    start = now()
    need(wait_for(lambda: robot.ticks(start), 20), f"{robot.name} has no ticks")
    time.sleep(seconds)
    return robot.metres(start)


def start_server(site, number=1):
    site.servers[number - 1] = site.spawn(f"server-{number}", LEASH, "server",
                                          f"server-{number}.toml")


def has_saved(site, file, why):
    path = site.folder / file
    need(wait_for(lambda: path.exists() and why.encode() in path.read_bytes(), 15),
         f"{file} lacks the order")


def set_relays(site, relay, addresses):
    config = site.folder / f"relay-{relay}.toml"
    config.write_text(
        re.sub(r"(?m)^relays = .*", f"relays = {json.dumps(addresses)}", config.read_text()))


def said(done):
    return " ".join((done.stdout + done.stderr).split())


def old_build():
    need(os.environ.get("OLD_BUILD"), "set OLD_BUILD to the build folder of 0.4.0")
    return Path(os.environ["OLD_BUILD"]).resolve()


def old_robot(site, **how):
    return site.robot(prefix=["env", f"PYTHONPATH={old_build() / 'python'}"],
                      hardware="require_real_time = false\n", **how)


class Region:
    """Sites of one relay and one server each. `cut` parts a site from the control room alone."""

    def __init__(self, *names):
        self.hub, self.sites, self.lines = new_site(relays=0), {}, {}
        (self.hub.folder / "region").mkdir()
        for name in names:
            self.add(name)
        self.issue()

    def keys(self, *words):
        return run(LEASH, "keys", *words, cwd=self.hub.folder)

    def issue(self):
        self.keys("issue", "region", "night-shift", "--role", "operator")

    def add(self, name):
        site = self.sites[name] = new_site()
        line = self.lines[name] = Proxy(int(site.addresses[0].split(":")[1]))
        for node in "robot-1", "robot-2", "server-1", "server-2":
            site.issue(node, node[:-2])
        shutil.copy(site.folder / "keyring.toml", self.hub.folder / f"region/{name}.toml")
        self.keys("site", f"region/{name}.toml", "--planned-slots", 1, "--relay",
                  f"127.0.0.1:{line.port}")
        self.install(name)
        serve(site)
        return site

    def install(self, name):
        site = self.sites[name]
        shutil.copy(self.hub.folder / f"region/{name}.toml", site.folder / "new")
        (site.folder / "new").replace(site.folder / "keyring.toml")
        need(wait_for(lambda: "listens" in site.said("relay-0"), 30), "no relay")
        site.relays[0].send_signal(signal.SIGHUP)

    def cut(self, name, is_cut=True):
        self.lines[name].passes = lambda *_: not is_cut

    def order(self, *words):
        return self.hub.leash("order", *words, "--key", "night-shift.key")

    def give(self, *words, exits=(0,)):
        done = self.order(*words, "--json")
        need(done.returncode in exits, said(done))
        return json.loads(done.stdout)["id"]

    def status(self, *flags):
        return self.hub.leash("status",
                              *[f"{name}={site.addresses[0]}" for name, site in self.sites.items()],
                              *flags)


RUNAWAY = """
extra = 0.0
def odometry():
    robot.add_odometry(leash.now(), v + extra, w)
"""
ONLY_X_AND_Y = """
def camera(captured):
    robot.add_frame(captured, jpeg, [x, y])
"""


def fault(robot):
    """Its base runs away for a moment. The robot needs RUNAWAY."""
    robot.do("extra = 1.0")
    need(wait_for(lambda: "ran faster" in robot.said(), 20), "the base got no fault")
    robot.do("extra = 0.0")
    need(wait_for(lambda: watch(robot, 1) == 0, 5), "the fault did not stop the robot")


def relay_of(robot):
    return int(re.findall(r"attached to relay-(\d)", robot.said())[-1])


def robot_with_radio(site, **how):
    """A robot of a proxied site of one relay, and a function that cuts its radio, or mends it."""
    need(wait_for(lambda: "nav/1" in site.status().stdout, 20), "no server")
    proxy = site.proxies[0]
    proxy.late = set()
    robot = site.robot(**how).drives()
    radios, deliver = set(proxy.late), proxy.deliver

    def cut(is_cut=True):
        proxy.deliver = lambda data, to: (is_cut and to in radios) or deliver(data, to)
    return robot, cut


def shape(device, mbit_s, queue_ms):
    run("tc", "qdisc", "replace", "dev", device, "root", "tbf", "rate", f"{mbit_s}mbit", "burst",
        3000, "latency", f"{queue_ms}ms")


def order_from(there, site, *words):
    """Runs `leash order` on another computer."""
    return subprocess.run([
        *there, LEASH, "order", *map(str, words), "--key", "night-shift.key", "--relay", ",".join(
            site.addresses)
    ],
                          cwd=site.folder,
                          capture_output=True,
                          text=True)


def restart_with_faults(site, *relays):
    """See faults.c."""
    run("gcc",
        "-shared",
        "-fPIC",
        Path(__file__).with_name("faults.c"),
        "-o",
        "faults.so",
        cwd=site.folder)
    for i in relays:
        kill(site.relays[i])
        site.relays[i] = site.spawn(f"relay-{i}",
                                    LEASH,
                                    "relay",
                                    f"relay-{i}.toml",
                                    env={"LD_PRELOAD": "./faults.so"})
