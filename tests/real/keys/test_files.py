"""Keys, keyrings and their neighbours, as people copy, restore and share them."""
import json
import os
import shutil
import signal
import subprocess
import tomllib

import pytest

from rig import LEASH, SMALL, Kserve, steady, wait_for
from rig.orders import Desk, serve


def start_replica(site, name, url):
    shutil.copy(site.folder / "zone.key", site.folder / f"{name}.key")
    site.spawn(name, LEASH, "server", site.write(
        f"{name}.toml", f'key = "{name}.key"\nreplica = "{name}"\n'
                        f'relays = {json.dumps(site.dialled)}\n[model]\nurl = "{url}"\n{SMALL}'))
    assert wait_for(lambda: f"zone:{name}" in site.status("--json").stdout, 20)


def install_key(site, name, mode=0o600):
    shutil.copy(site.folder / "zone.key", site.folder / "new")
    (site.folder / "new").chmod(mode)
    (site.folder / "new").replace(site.folder / f"{name}.key")


def test_retire_names_a_replica_that_is_linked_under_the_old_secret(site):
    site.issue("zone", "pool")
    model = Kserve(steady(0.5))
    for name in "ab":
        start_replica(site, name, model.url)
    site.keys("rotate")
    site.relays[0].send_signal(signal.SIGHUP)
    site.keys("issue", "zone")
    install_key(site, "b")

    def retire():
        return site.leash("keys", "retire", "keyring.toml", "--relay", *site.addresses)

    assert wait_for(lambda: "locked out: pool zone:a. " in retire().stderr, 40)
    install_key(site, "a")
    assert wait_for(lambda: retire().returncode == 0, 40)


def test_a_replica_reads_a_key_again_once_its_mode_is_mended(site):
    site.issue("zone", "pool")
    start_replica(site, "a", Kserve(steady(0.5)).url)
    site.keys("issue", "zone")
    install_key(site, "a", 0o644)
    assert wait_for(lambda: "chmod" in site.said("a"), 10)
    (site.folder / "a.key").chmod(0o600)
    assert wait_for(lambda: "reloaded the keys" in site.said("a"), 10)


def test_a_restored_master_outranks_keys_that_it_never_knew(site):
    def issue():
        site.keys("issue", "gpu", "--role", "server")
        return tomllib.loads((site.folder / "gpu.key").read_text())["generation"]

    def issue_from_backup():
        site.write("keyring.toml", backup)
        for file in site.folder / "gpu.key", *site.folder.glob("keyring.toml.*"):
            file.unlink()
        site.keys("rotate")
        return issue()

    backup = (site.folder / "keyring.toml").read_text()
    replaced = max(issue(), issue())
    assert wait_for(lambda: issue_from_backup() > replaced, 5)


def test_a_restored_master_outranks_the_key_that_it_overwrites(site):
    def issue():
        site.keys("issue", "gpu", "--role", "server")
        return tomllib.loads((site.folder / "gpu.key").read_text())["generation"]

    backup = (site.folder / "keyring.toml").read_text()
    replaced = max(issue(), issue())
    site.write("keyring.toml", backup)
    for note in site.folder.glob("keyring.toml.*"):
        note.unlink()
    assert issue() > replaced


def test_a_padded_number_of_slots_is_decimal(site):
    assert "10 reserved, 19 at most" in site.keys(
        "site", "--relay", *site.dialled, "--planned-slots", 1, "--reserved-slots", "010",
        "--max-slots", "019")


def test_an_address_that_no_node_could_learn_is_refused(site):
    address = "a." * 62 + "test:1"
    site.write("long.toml", f'name = "a"\nkeyring = "keyring.toml"\naddress = "{address}"')
    done = site.leash("relay", "long.toml", "--check")
    assert done.returncode == 2 and "128 bytes" in done.stderr


def test_the_logs_group_may_read_a_robots_orders(site):
    serve(site)
    robot = site.robot().drives()
    Desk(site).give("hold", "--all", "--wait")
    robot.exit()
    assert (robot.log / "orders").stat().st_mode & 0o777 == 0o640


@pytest.mark.skipif(os.geteuid() != 0, reason="it takes two users")
def test_another_user_is_told_who_can_change_a_keyring(site):
    site.issue("stolen", "robot")
    shutil.copy(LEASH, site.folder / "leash")
    for path in site.folder, *site.folder.glob("keyring.toml*"):
        os.chown(path, 61001, 61000)
        path.chmod(0o2770 if path.is_dir() else 0o660)
    done = subprocess.run(["./leash", "keys", "revoke", "keyring.toml", "stolen"], cwd=site.folder,
                          user=61002, group=61000, capture_output=True, text=True)
    assert done.returncode == 2 and "its owner, user 61001" in done.stderr
