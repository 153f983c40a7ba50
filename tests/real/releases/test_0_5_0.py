"""All that the nodes of 505061d9 saved opens whole. See tests/release-0.5.0/README.md."""
import csv
import gzip
import json
import re
import shutil

import pytest

from rig import LEASH, ROOT, SMALL, Kserve, Robot, isolate, now, slow, steady, wait_for
from rig.orders import stand
from rig.ros import RosRobot
from rig.vda5050 import FleetManager
from rig.verdicts import promise

STORED = ROOT / "tests/release-0.5.0"
RELAYS = ["127.0.0.1:7300", "127.0.0.1:7301"]
ORDERS = {"spill": True, "wet floor": False, "baseline": False, "aisle closed": False,
          "fire drill": False}  # Whether each was lifted.


def restore(site, source, folder):
    """With its second copy, if it has one. Git keeps no file private."""
    for ending in "", ".restraints":
        if (STORED / f"{source}{ending}").exists():
            shutil.copytree(STORED / f"{source}{ending}", site.folder / f"{folder}{ending}",
                            dirs_exist_ok=True)
    for file in [*site.folder.rglob("*.key"), *site.folder.rglob("*.toml")]:
        file.chmod(0o600)


@pytest.fixture
def site(make_site):
    isolate()
    site = make_site(relays=0)
    restore(site, "sites", "")
    site.dialled = RELAYS
    return site


def edit(file, pattern, text):
    file.write_text(re.sub(pattern, text, file.read_text()))


def generation(key):
    return int(re.search(r"generation = (\d+)", key.read_text())[1])


def start_relay(site, name):
    return site.spawn(name, LEASH, "relay", f"{name}.toml")


def start_server(site, name):
    relays = f"relays = {RELAYS}\n" * (name != "zone")
    url = Kserve(slow(0.05, steady(0.5))).url
    return site.spawn(name, LEASH, "server", site.write(
        f"{name}.toml", f'key = "{name}.key"\n{relays}slots = 2\n[model]\nurl = "{url}"\n{SMALL}'))


def order(site, *words):
    """York's relay does not run, so no command ends with 0."""
    done = site.leash("order", *words, "--json", "--key", "night-shift.key", "--timeout", 1)
    return json.loads(done.stdout or "[]")


@pytest.mark.parametrize("name", ["own-log", "archive"])
def test_a_log_opens_whole(make_site, name):
    site, log = make_site(relays=0), STORED / name
    assert site.leash("log", "verify", log).returncode == 0
    assert site.leash("audit", log).returncode == 0
    site.leash("log", "export", log, "--csv", "ticks", "--track", "track", "--stops", "stops")
    for table in "ticks", "track", "stops":
        with gzip.open(STORED / f"{name}.{table}.csv.gz", "rt") as old, \
                open(site.folder / table) as new:
            for before, after in zip(csv.DictReader(old), csv.DictReader(new), strict=True):
                if table == "track":  # Its numbers have since gained a point.
                    after |= {key: re.sub(r"\.0$|\.(?=e)", "", after[key])
                              for key in ("x", "y", "yaw", "v", "w")}
                assert before.items() <= after.items()
    assert "wet floor" in site.leash("log", "show", log).stdout
    clips = site.leash("log", "clips", log).stdout
    assert "near miss" in clips and "61 frames" in clips
    assert ("33 frames" in clips) == (name == "own-log")


@pytest.mark.parametrize("kept", ["relay-a", "relay-b"])
def test_one_relays_file_has_every_order_and_lift(site, kept):
    for name in "relay-a", "relay-b":
        if name != kept:
            (site.folder / f"region/{name}.orders").unlink()
        start_relay(site, name)

    def history():
        return {one["why"]: "lifted" in one for one in order(site, "list", "--history")}
    assert wait_for(lambda: history() == ORDERS, 30), history()


@pytest.mark.parametrize("server", ["gpu-1", "zone"])
def test_a_server_brings_its_orders_and_withdrawn_keys_to_relays_that_lost_them(site, server):
    region = site.folder / "region"
    for file in [*region.glob("*.orders"), region / "leeds.toml.revoked"]:
        file.unlink()
    edit(region / "leeds.toml", r"revoked = \d+", "revoked = 0")
    for name in "relay-a", "relay-b":
        start_relay(site, name)
    start_server(site, server)
    standing = {why for why, is_lifted in ORDERS.items() if not is_lifted}
    assert wait_for(lambda: {one["why"] for one in order(site, "list")} == standing, 30)
    assert wait_for(lambda: "a newer keyring withdraws keys" in site.said("relay-a"), 30)


def test_the_notes_refuse_older_keys_and_keyrings(site):
    edit(site.folder / "gpu-1.key", r"generation = \d+", "generation = 1")
    assert start_server(site, "gpu-1").wait(30) != 0 and "older copy" in site.said("gpu-1")

    keyring = site.folder / "region/leeds.toml"
    edit(keyring, r'.*name = "robot-1".*\n', "")
    (site.folder / "robot-1.key").unlink()
    site.leash("keys", "issue", keyring, "robot-1", "--role", "robot")
    assert generation(site.folder / "robot-1.key") > generation(STORED / "sites/robot-1.key")

    edit(keyring, r"revoked = \d+", "revoked = 0")
    assert "no longer revokes stolen" in site.leash("relay", "relay-a.toml", "--check").stderr


def test_a_robot_keeps_its_orders_restraints_fault_and_pin_and_then_drives(site):
    restore(site, "own-log", "robot-1.log")
    site.robot_config("robot-1", top="pose_on_map = true")
    robot = Robot(site, "robot-1", 1, "go", "", ())

    def stands_for(*texts):
        standing = "\n".join(robot.do("robot.restraints()"))
        return all(text in standing for text in texts)
    texts = "wet floor", "fire drill", "a hold from the robot's own", "0.3 m/s", "base's fault"
    assert wait_for(lambda: stands_for(*texts), 20), robot.do("robot.restraints()")
    assert wait_for(lambda: 'a pin to "nav/1" stands' in robot.said(), 20), robot.said()

    for name in "relay-a", "relay-b":
        start_relay(site, name)
    start_server(site, "gpu-1")
    robot.do("robot.set_hold(False), robot.set_speed_limit(math.inf), robot.clear_fault()")
    assert wait_for(lambda: "nav/1" in site.leash("status", *RELAYS).stdout, 30)
    with promise():
        assert stand(robot)
    [drill] = [one for one in wait_for(lambda: order(site, "list"), 30) if "drill" in one["why"]]
    order(site, "lift", drill["id"])
    robot.drives(0.5)
    with promise():
        assert (top := max(tick[1] for tick in robot.ticks(0, now()))) <= 0.4
    assert top > 0.3


def test_ros_restraints_stand(make_site):
    isolate()
    site = make_site()
    restore(site, "ros-restraints", "ros.log")
    robot = RosRobot(site)
    robot.stop_node()
    robot.catch_up()

    def standing():
        return {(each["source"], each["effect"]) for each in robot.state()["restraints"]}

    expected = {("other_computer", "hold"), ("other_computer", "limit"), ("software", "hold"),
                ("hand", "stop")}
    assert wait_for(lambda: standing() == expected, 20), robot.state()
    assert robot.state()["speed_limit"] == 0.3


def test_a_fleet_managers_pause_and_messages_are_remembered(make_site):
    site = make_site()
    restore(site, "vda5050-restraints", "robot-1.log")
    manager = FleetManager(site)
    robot = site.robot(task="", rest=manager.table())
    assert manager.state()["paused"]
    manager.act("stopPause")
    robot.exit()
    old, new = (json.loads((log / "vda5050_messages.json").read_text())["topics"]
                for log in (STORED / "vda5050-restraints", robot.log))
    assert new["order"] == old["order"] and new["instantActions"][:-1] == old["instantActions"]
