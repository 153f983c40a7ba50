"""`--check` agrees with a node's start."""
import json
import os
import re
import shutil
from pathlib import Path

import pytest

from rig import LEASH, SMALL, free_port, get, isolate, run, wait_for


def test_a_folder_for_logs_needs_a_name(site):
    config = site.write("archive.toml", 'hardware = "pretend"\nfolder = ""\n'
                        f'keyring = "keyring.toml"\nrelays = {json.dumps(site.addresses)}')
    assert "archive.toml:2: folder: is empty" in site.leash("archive", config, "--check").stderr
    config = Path(site.robot_config("robot-1"))
    config.write_text(re.sub("(?m)^ *folder = .*", 'folder = ""', config.read_text()))
    assert "log.folder: is empty" in site.leash("robot", config, "--check").stderr


def test_an_archives_folder_may_not_be_a_file(site):
    site.write("logs.tar", "")
    config = site.write("archive.toml", f"""hardware = "pretend"
        folder = "logs.tar/robots"
        keyring = "keyring.toml"
        relays = {json.dumps(site.dialled)}
        listen = "127.0.0.1:{free_port()}"
        """)
    check = site.leash("archive", config, "--check")
    assert check.returncode == 2 and "name a folder" in check.stderr


def test_a_config_that_only_a_library_robot_takes_is_shown(site):
    site.robot_config("robot-1")
    check = site.leash("robot", "robot-1.toml", "--check")
    assert "robot robot-1" in check.stdout and "whose base obeys deadlines" in check.stderr
    assert check.returncode == 2, "the bridge could not start on it"
    check = site.leash("robot", "robot-1.toml", "--check", "--obeys-deadlines")
    assert (check.returncode, check.stderr) == (0, "") and "robot robot-1" in check.stdout
    site.robot_config("robot-1", limits="brake = 1")
    assert site.leash("robot", "robot-1.toml", "--check", "--obeys-deadlines").returncode == 2


@pytest.mark.parametrize("role, notes, rest", [
    ("server", "leash-server", f'[model]\nurl = "ws://127.0.0.1:1"\n{SMALL}'),
    ("robot", "leash-robot.restraints",
     'hardware = "pretend"\n[log]\nfolder = "log"\nkeep_days = 1\n[ros]\nstop_topics = []\n'
     "[limits]\nbase_timeout_ms = 40")], ids=["server", "robot"])
def test_a_check_knows_an_old_key_by_the_packaged_services_notes(make_site, role, notes, rest):
    isolate(mounts=True)
    site = make_site()
    site.issue("node", role)
    for folder, own in ("/var/lib", notes), ("/etc", "leash"):
        run("mount", "-t", "tmpfs", "tmpfs", folder)
        os.mkdir(f"{folder}/{own}")
    shutil.copy(site.folder / "node.key", "/etc/leash")
    config = site.write("/etc/leash/node.toml",
                        f'key = "node.key"\nrelays = {json.dumps(site.addresses)}\n{rest}\n')
    assert "older copy" not in site.leash(role, config, "--check").stderr
    site.write(f"/var/lib/{notes}/node.key.taken", 'name = "node"\ngeneration = 2\n')
    assert "older copy" in site.leash(role, config, "--check").stderr


def test_a_relays_check_reads_the_packaged_services_notes(make_site):
    isolate(mounts=True)
    site = make_site()
    site.relays[0].kill()
    site.relays[0].wait()
    for folder, own in ("/var/lib", "leash-relay"), ("/etc", "leash"):
        run("mount", "-t", "tmpfs", "tmpfs", folder)
        os.mkdir(f"{folder}/{own}")
    config = shutil.copy(site.folder / "relay-0.toml", "/etc/leash")
    site.issue("stolen", "robot")
    backup = shutil.copy(site.folder / "keyring.toml", site.folder / "backup")
    site.keys("revoke", "stolen")
    shutil.copy(site.folder / "keyring.toml", "/etc/leash")
    site.spawn("service", LEASH, "relay", config, env={"STATE_DIRECTORY": "/var/lib/leash-relay"})
    assert wait_for(lambda: get(site.addresses[0], "/healthz")[0] == 200, 20)
    assert site.leash("relay", config, "--check").returncode == 0
    os.remove("/etc/leash/keyring.toml.revoked")  # That check's own note.
    shutil.copy(backup, "/etc/leash/keyring.toml")
    assert site.leash("relay", config, "--check").returncode == 2
