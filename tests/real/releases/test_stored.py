"""What each release stored still means what it meant. See tests/release-*/README.md."""
import csv
import gzip
import json
import re
import shutil

import pytest

from rig import LEASH, ROOT, SMALL, Kserve, Robot, isolate, now, slow, steady, wait_for
from rig.orders import stand
from rig.ros import RosRobot
from rig.verdicts import promise

STORED = ROOT / "tests/release-b9fe3438"


def restore(source, folder):
    """Git keeps no file private."""
    shutil.copytree(source, folder, dirs_exist_ok=True)
    for file in [*folder.rglob("*.key"), *folder.rglob("*.toml")]:
        file.chmod(0o600)


@pytest.mark.parametrize("name", ["own-log", "archive"])
def test_a_log_of_the_preview_opens_whole(make_site, name):
    site, log = make_site(relays=0), STORED / name
    assert site.leash("log", "verify", log).returncode == 0
    assert site.leash("audit", log).returncode == 0
    assert site.leash("log", "export", log, "--csv", "ticks", "--track", "track").returncode == 0
    for table in "ticks", "track":
        with gzip.open(STORED / f"{table}.csv.gz", "rt") as old, open(site.folder / table) as new:
            for before, after in zip(csv.DictReader(old), csv.DictReader(new), strict=True):
                if table == "track":  # Its numbers have since gained a point.
                    after |= {key: re.sub(r"\.0$|\.(?=e)", "", after[key])
                              for key in ("x", "y", "yaw", "v", "w")}
                assert before.items() <= after.items()
    assert "wet floor" in site.leash("log", "show", log).stdout
    clips = site.leash("log", "clips", log).stdout
    assert "near miss" in clips and "57 frames" in clips


@pytest.mark.parametrize("keyring", ["0.2.0/keyring.toml", "0.3.0/keyring.toml",
                                     "b9fe3438/sites/region/leeds.toml"])
def test_a_note_still_refuses_a_keyring_from_before_a_revocation(make_site, keyring):
    site, keyring = make_site(relays=0), ROOT / f"tests/release-{keyring}"
    restore(keyring.parent, site.folder / "old")
    site.write("relay.toml", f'name = "a"\naddress = "127.0.0.1:7300"\n'
                             f'keyring = "old/{keyring.name}"')
    site.write(f"old/{keyring.name}", re.sub(r"revoked = \d+", "revoked = 0", keyring.read_text()))
    assert "no longer revokes stolen" in site.leash("relay", "relay.toml", "--check").stderr
    site.write(f"old/{keyring.name}", keyring.read_text())
    assert site.leash("relay", "relay.toml", "--check").returncode == 0


def test_a_site_of_the_preview_starts_with_its_keys_orders_and_restraints(make_site):
    isolate()
    site = make_site(relays=0)
    restore(STORED / "sites", site.folder)
    for ending in "", ".restraints":
        restore(STORED / f"own-log{ending}", site.folder / f"robot-1.log{ending}")
    site.robot_config("robot-1", relays=["127.0.0.1:7300"])
    robot = Robot(site, "robot-1", 1, "go", "", ())
    assert wait_for(lambda: len(robot.do("robot.restraints()")) == 3, 20)
    standing = "\n".join(robot.do("robot.restraints()"))
    assert all(words in standing for words in ("wet floor", "a hold", "0.3 m/s")), standing

    site.spawn("relay", LEASH, "relay", "relay.toml")
    said = site.leash("order", "list", "--history", "--json", "--key", "night-shift.key").stdout
    assert {order["why"]: "lifted" in order for order in json.loads(said)} == {
        "wet floor": False, "spill": True}

    model = Kserve(slow(0.05, steady(0.5)))
    site.spawn("zone", LEASH, "server", site.write(
        "zone.toml", f'key = "zone.key"\nslots = 2\n[model]\nurl = "{model.url}"\n{SMALL}'))
    with promise():
        assert stand(robot)
    robot.do("robot.set_hold(False), robot.set_speed_limit(math.inf)")
    robot.drives(0.5)
    with promise():
        assert (top := max(tick[1] for tick in robot.ticks(0, now()))) <= 0.4
    assert top > 0.3
    assert "zone.key." not in site.said("zone")


def test_ros_restraints_of_the_preview_stand(make_site):
    isolate()
    site = make_site()
    restore(STORED / "ros-restraints", site.folder / "ros.log")
    robot = RosRobot(site)
    robot.stop_node()
    robot.catch_up()

    def standing():
        return {(each["source"], each["effect"]) for each in robot.state()["restraints"]}

    expected = {("other_computer", "hold"), ("other_computer", "limit"), ("hand", "stop")}
    assert wait_for(lambda: standing() == expected, 20), robot.state()
    assert robot.state()["speed_limit"] == 0.3
