"""The commands of docs/hubs.md and the hubs' manifest, with robots behind their shops' NAT."""
import re
import shutil
import sys
from pathlib import Path

import pytest
import yaml

from rig import LEASH, ROOT, get, isolate, run, wait_for
from rig.network import new_network

HUBS = ["10.1.0.7", "10.1.0.8"]
# No package is installed, so there is no service's user and no systemd.
SHELL = f"""set -e
PATH={LEASH.parent}:{Path(sys.executable).parent}:$PATH
install() {{ command install "${{@:3}}"; }}
systemctl() {{ exec leash "${{3#leash-}}" /etc/leash/"${{3#leash-}}".toml; }}
systemd-run() {{ "${{@:3}}" & }}
apt-get() {{ :; }}
"""


def commands(page, heading):
    text = (ROOT / "docs" / page).read_text()
    return re.search(f"# {heading}\n.*?```sh\n(.*?)```", text, re.S)[1]


class Machine:
    """A network namespace, and a folder that stands for its disk."""

    def __init__(self, site, name):
        self.site, self.name, self.disk = site, name, site.folder / name
        self.holder, self.there = new_network(site, f"{name}-network")
        shutil.copytree(ROOT / "packaging/etc", self.disk / "etc")
        run(*self.there, "ip", "link", "set", "lo", "up")

    def plug(self, address, into=None):
        """Into the bridge of this process's network, or into another machine."""
        other = into.there if into else []
        run(*other, "ip", "link", "add", self.name, "type", "veth", "peer", "name", "eth0",
            "netns", self.holder.pid)
        run(*other, "ip", "link", "set", self.name, "up", *([] if into else ["master", "net"]))
        run(*self.there, "ip", "address", "add", f"{address}/24", "dev", "eth0")
        run(*self.there, "ip", "link", "set", "eth0", "up")
        return self

    def start(self, script):
        script = (SHELL + script).replace("/etc/leash", str(self.disk / "etc"))
        return self.site.spawn(self.name, *self.there, "bash", "-c",
                               f"cd {self.disk}\n" + script.replace("/usr/share/leash", str(ROOT)))

    def do(self, script):
        assert self.start(script).wait(120) == 0, self.said()

    def said(self):
        return self.site.said(self.name)

    def take(self, *files):
        for file in files:
            shutil.copy(file, self.disk)


def shops_robot(site, number):
    """Every shop's robot has the same private address."""
    router = Machine(site, f"router-{number}").plug(f"10.1.0.{100 + number}")
    robot = Machine(site, f"robot-{number}").plug("192.168.1.2", router)
    run(*router.there, "ip", "address", "add", "192.168.1.1/24", "dev", robot.name)
    run(*router.there, "sh", "-c", "echo 1 >/proc/sys/net/ipv4/ip_forward")
    run(*router.there, "nft", "-f", "-", input="""table ip nat { chain out {
        type nat hook postrouting priority 100; oifname eth0 masquerade random; }; }""")
    run(*robot.there, "ip", "route", "add", "default", "via", "192.168.1.1")
    robot.take(*(ROOT / "examples/robot").glob("*.py"))
    return robot


def start_by_page(hub, number, office):
    hub.take(office.disk / "estate.toml", office.disk / "zone.toml")
    script = commands("hubs.md", "2. Each hub")
    if number == 1:
        script = script.replace("hub-a", "hub-b").replace(f'= "{HUBS[0]}', f'= "{HUBS[1]}')
    hub.start(script)


def start_by_manifest(hub, number, office):
    text = (ROOT / "packaging/container/hubs.yaml").read_text().replace("/run/leash", str(hub.disk))
    text = re.sub(r"hub-(\d).example", lambda found: HUBS[int(found[1])], text)
    config, hubs, *_ = yaml.safe_load_all(text)
    pod = hubs["spec"]["template"]["spec"]
    (leash,) = pod["containers"]
    folders = {mount["name"]: Path(mount["mountPath"]) for mount in leash["volumeMounts"]}
    for folder in folders.values():
        folder.mkdir()
    for name, contents in config["data"].items():
        (folders["config"] / name).write_text(contents)
    for name in "estate.toml", "zone.toml":
        Path(shutil.copy(office.disk / name, folders["keys"])).chmod(
            pod["volumes"][1]["secret"]["defaultMode"])
    run("mount", "--bind", "-o", "ro", folders["keys"], folders["keys"])
    hub.start(f"export STATE_DIRECTORY={leash['env'][1]['value']}\nexec leash "
              + " ".join(leash["args"]).replace("$(POD)", f"{hubs['metadata']['name']}-{number}"))


@pytest.mark.parametrize("start_hub", [start_by_page, start_by_manifest])
def test_from_nothing_to_two_customers(make_site, start_hub):
    isolate(mounts=True)
    site = make_site(relays=0)
    run("ip", "link", "add", "net", "up", "type", "bridge")
    run("ip", "address", "add", "10.1.0.1/24", "dev", "net")
    office = Machine(site, "office").plug("10.1.0.2")
    office.do(commands("hubs.md", "1. Keys, in the office"))
    for number, address in enumerate(HUBS):
        start_hub(Machine(site, f"hub-{number}").plug(address), number, office)

    server = Machine(site, "server").plug("10.1.0.3")
    server.take(office.disk / "gpu-1.key")
    server.start(commands("deploy.md", "3. The server").replace("10.0.0.7", ':7300", "'.join(HUBS)))
    for hub in HUBS:
        assert wait_for(lambda hub=hub: get(f"{hub}:7300", "/readyz")[0] == 200, 60), server.said()

    office.do(commands("hubs.md", "3. Customers, in the office"))
    office.do(commands("hubs.md", "Give orders"))
    robots = [shops_robot(site, number) for number in (1, 2)]
    for robot, customer in zip(robots, ["c1001", "c1002"]):
        robot.take(*(office.disk / customer).glob("tray-1.*"))
    held, free = (robot.start(commands("hubs.md", "4. Each robot")) for robot in robots)
    assert free.wait(120) == 0 and "arrived" in robots[1].said(), robots[1].said()
    assert held.poll() is None

    def obeyed_hold():
        status = site.leash("status", f"{HUBS[0]}:7300", "--key", "office/c1001/operator.key")
        return re.search(r"Order +(\S+) .*spill.* 1 of 1 robots obey", status.stdout)

    order = wait_for(obeyed_hold, 60)[1]
    office.do(f"leash order lift {order} --relay {HUBS[1]}:7300 --key c1001/operator.key")
    assert held.wait(120) == 0 and "arrived" in robots[0].said(), robots[0].said()
