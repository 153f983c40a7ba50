"""How these files were made, by the programs of 505061d9. The next release can begin from it.

    LEASH_BUILD=BUILD PYTHONPATH=tests/real python3 -B make.py keys|sites|ros|vda5050 FOLDER
"""
import gzip
import json
import shutil
import sys
import time
from pathlib import Path

from rig import (LEASH, SMALL, Kserve, Site, isolate, need, other_computer, run, slow, steady,
                 wait_for)
from rig.orders import kill
from rig.ros import HOLD, LIMIT, STOP, RosRobot
from rig.vda5050 import FleetManager, line

RELAYS = {"relay-a": "127.0.0.1:7300", "relay-b": "127.0.0.1:7301"}


def keep(site, out, *patterns):
    for pattern in patterns:
        for file in site.folder.glob(pattern):
            (out / file.relative_to(site.folder)).parent.mkdir(parents=True, exist_ok=True)
            shutil.copyfile(file, out / file.relative_to(site.folder))


def keep_restraints(log, out):
    for ending in "", ".restraints":
        shutil.copytree(f"{log}{ending}", f"{out}{ending}",
                        ignore=shutil.ignore_patterns("*.leash*"))


def keys(site, out):
    site.issue("gpu-1", "server")
    site.keys("issue", "picker-1", "stolen", "--role", "robot")
    site.keys("revoke", "stolen")
    site.keys("rotate")
    keep(site, out, "keyring.toml", "*.key")


def sites(site, out):
    def leash(*words):
        return run(LEASH, *words, cwd=site.folder)

    def order(*words):
        return leash("order", *words, "--key", "night-shift.key")

    (site.folder / "region").mkdir()
    for name, relays in ("leeds", RELAYS.values()), ("york", ["127.0.0.1:7310"]):
        leash("keys", "init", f"region/{name}.toml")
        leash("keys", "site", f"region/{name}.toml", "--planned-slots", 2, "--relay", *relays)
    leeds = "region/leeds.toml"
    leash("keys", "issue", leeds, "robot-1", "stolen", "--role", "robot")
    leash("keys", "revoke", leeds, "stolen")
    for name, role in ("robot-1", "robot"), ("gpu-1", "server"), ("gpu-1", "server"):
        (site.folder / f"{name}.key").unlink(missing_ok=True)
        leash("keys", "issue", leeds, name, "--role", role)
    leash("keys", "issue", "region", "zone", "--role", "pool")
    leash("keys", "issue", "region", "night-shift", "--role", "operator")

    site.dialled = list(RELAYS.values())
    for name, address in (*RELAYS.items(), ("relay-y", "127.0.0.1:7310")):
        keyring, others = (leeds, site.dialled) if name in RELAYS else ("region/york.toml", [])
        site.spawn(name, LEASH, "relay", site.write(
            f"{name}.toml",
            f'name = "{name}"\naddress = "{address}"\nkeyring = "{keyring}"\nrelays = {others}\n'))
    model = Kserve(slow(0.05, steady(0.5)))
    for name, more in ("zone", ""), ("gpu-1", f"relays = {site.dialled}\n"):
        site.spawn(name, LEASH, "server", site.write(
            f"{name}.toml",
            f'key = "{name}.key"\n{more}slots = 2\n[model]\nurl = "{model.url}"\n{SMALL}'))
    archive = site.archive(keyring=leeds)
    robot = site.robot(top="pose_on_map = true", log=f"keep_days = 1\n{archive.line}").drives()

    spill = order("hold", "--all", "--why", "spill", "--wait", "--json")
    order("lift", json.loads(spill)["id"], "--why", "mopped")
    order("limit", 0.4, "--all", "--why", "wet floor", "--wait")
    order("model", "nav/1", "--percent", 100, "--why", "baseline", "--force")
    order("hold", "--area", "100,0,110,5", "--why", "aisle closed", "--wait")
    robot.do("robot.set_model('nav/1', 'nav/0'), robot.mark('near miss')")
    robot.drives()
    robot.exit()

    robot.start()
    robot.do("robot.set_speed_limit(0.3)")
    robot.drives()
    robot.do("odometry = lambda: robot.add_odometry(leash.now(), 1.0, 0)")
    need(wait_for(lambda: robot.do("(h := robot.halt()) and h.code") == "base_overran", 30),
         robot.said())
    robot.do("robot.set_hold(True)")
    order("hold", "--robots", "robot-*", "--why", "fire drill", "--wait")
    # The first boot's clip and the second's open segment have reached the archive.
    stored = next(archive.folder.rglob("robot-1"))
    need(wait_for(lambda: any(stored.glob("*~open*")), 90), archive.said())
    time.sleep(1)
    kill(*site.started)

    keep(site, out / "sites", "region/*", "relay-[ab].toml", "*.key.*", "robot-1.key", "gpu-1.key",
         "zone.key", "night-shift.key")
    shutil.copytree(stored, out / "archive")
    for ending in "", ".restraints":
        shutil.copytree(f"{robot.log}{ending}", out / f"own-log{ending}")
    for name in "own-log", "archive":
        site.leash("log", "export", out / name, "--csv", "ticks", "--track", "track", "--stops",
                   "stops")
        for table in "ticks", "track", "stops":
            text = (site.folder / table).read_bytes()
            (out / f"{name}.{table}.csv.gz").write_bytes(gzip.compress(text, mtime=0))


def ros(site, out):
    there = other_computer(site)
    time.sleep(1.5)
    robot = RosRobot(site, subnet=True)
    robot.stop_node()
    robot.instruct()
    robot.catch_up()
    robot.once(LIMIT, 0.3, prefix=there)
    robot.once(HOLD, True, prefix=there)
    robot.once(HOLD, True)
    robot.once(STOP, True)
    time.sleep(2)
    print(robot.state())
    kill(robot.bridge)
    keep_restraints(robot.log, out / "ros-restraints")


def vda5050(site, out):
    site.server(Kserve(slow(0.03, steady(0.8))).url, slots=2)
    manager = FleetManager(site)
    robot = site.robot(task="", top="pose_on_map = true", rest=manager.table())
    manager.locates()
    manager.assign(line("a", [0, 9]))
    robot.drives()
    manager.act("startPause")
    robot.exit()
    keep_restraints(robot.log, out / "vda5050-restraints")


if __name__ == "__main__":
    isolate()
    part, folder = sys.argv[1:]
    made = Site(relays=int(part in ("ros", "vda5050")))
    try:
        globals()[part](made, Path(folder).resolve())
    finally:
        made.close()
