"""What a node does if it cannot note its keys, or is given another cluster's."""
import os
import shutil
import signal

import pytest

from rig import LEASH, Kserve, need, run, slow, steady, wait_for

# Runs a command with the site's folder on a read-only mount, but for `state`.
READ_ONLY = ["unshare", "-rm", "sh", "-c",
             'mount --bind state state && mount --rbind . . && cd "$PWD" && '
             'mount -o remount,bind,ro . && exec "$@"', "-"]


def says(site, name, words):
    return wait_for(lambda: words in site.said(name), 30)


def start_read_only(site, role, name, **env):
    (site.folder / "state").mkdir(exist_ok=True)
    return site.spawn(name, *READ_ONLY, LEASH, role, f"{name}.toml", env=env)


@pytest.mark.parametrize("role, name", [("relay", "relay-0"), ("server", "server-1"),
                                        ("archive", "archive")])
def test_on_a_read_only_mount_a_node_starts_only_with_a_state_folder(site, role, name):
    server = site.server(Kserve(slow(0.05, steady(0.5))).url)
    archive = site.archive()
    robot = site.robot().drives()
    node = {"relay": site.relays[0], "server": server, "archive": archive.process}[role]
    node.kill()
    node.wait()
    config = site.folder / "archive.toml"
    config.write_text(config.read_text().replace('"archive"', '"state/archive"'))

    assert start_read_only(site, role, name).wait(20) == 2
    assert "Read-only file system" in site.said(name) and "STATE_DIRECTORY" in site.said(name)

    need(wait_for(lambda: role == "archive" or robot.ticks()[-1][1] == 0, 30), "it drives on")
    node = start_read_only(site, role, name, STATE_DIRECTORY="state")
    robot.drives()
    assert role != "archive" or wait_for(archive.listens, 30)
    assert node.poll() is None


def test_a_robot_needs_a_place_for_notes_once_its_key_was_replaced(site):
    nowhere = ("env", "STATE_DIRECTORY=missing")
    site.server(Kserve(slow(0.05, steady(0.5))).url)
    robot = site.robot(prefix=nowhere).drives()
    robot.exit()
    site.keys("issue", robot.name)
    robot.start(prefix=nowhere)
    assert robot.process.wait(20) != 0 and "STATE_DIRECTORY" in robot.said()
    (site.folder / "missing").mkdir()
    robot.start(prefix=nowhere)
    robot.drives()


def test_a_revocation_takes_effect_though_its_note_cannot_be_written(site):
    site.relays[0].kill()
    site.relays[0].wait()
    (site.folder / "state").mkdir()
    relay = site.spawn("relay-0", LEASH, "relay", "relay-0.toml", env={"STATE_DIRECTORY": "state"})
    site.server(Kserve(slow(0.05, steady(0.5))).url)
    robot = site.robot().drives()
    shutil.rmtree(site.folder / "state")
    site.keys("revoke", robot.name)
    relay.send_signal(signal.SIGHUP)
    assert says(site, robot.name, "does not accept the key")
    assert "STATE_DIRECTORY" in site.said("relay-0")


def test_a_note_that_could_not_be_written_is_written_once_it_can_be(site):
    site.relays[0].kill()
    site.relays[0].wait()
    state, env = site.folder / "state", {"STATE_DIRECTORY": "state"}
    state.mkdir()
    config = site.server_config("gpu", Kserve(slow(0.05, steady(0.5))).url)
    relay = site.spawn("relay-0", LEASH, "relay", "relay-0.toml", env=env)
    site.spawn("gpu", LEASH, "server", config, env=env)
    robot = site.robot().drives()
    backup = (site.folder / "keyring.toml").read_text()
    shutil.rmtree(state)
    site.keys("revoke", robot.name)
    relay.send_signal(signal.SIGHUP)
    assert says(site, "relay-0", "STATE_DIRECTORY") and says(site, "gpu", "STATE_DIRECTORY")
    site.write("keyring.toml", backup)
    state.mkdir()
    assert wait_for((state / "keyring.toml.revoked").exists, 10)
    assert wait_for((state / "gpu.key.withdrawn").exists, 10)
    relay.kill()
    relay.wait()
    assert site.spawn("relay-0", LEASH, "relay", "relay-0.toml", env=env).wait(20) == 2
    assert f"no longer revokes {robot.name}" in site.said("relay-0")


def test_another_clusters_keyring_is_refused_on_a_reload(site):
    site.server(Kserve(slow(0.05, steady(0.5))).url)
    robot = site.robot().drives()
    run(LEASH, "keys", "init", site.folder / "other.toml")
    shutil.copy(site.folder / "other.toml", site.folder / "keyring.toml")
    site.relays[0].send_signal(signal.SIGHUP)
    assert says(site, "relay-0", "nothing in common")
    assert "kept the old keys" in site.said("relay-0")
    robot.drives(1)


@pytest.mark.parametrize("role, name", [("relay", "relay-0"), ("server", "server-1"),
                                        ("archive", "archive")])
def test_a_reload_waits_for_a_node_that_is_still_starting(site, role, name):
    server = site.server(Kserve(slow(0.05, steady(0.5))).url)
    node = {"relay": site.relays[0], "server": server, "archive": site.archive().process}[role]
    node.kill()
    node.wait()
    os.mkfifo(site.folder / "slow.toml")
    node = site.spawn(name, LEASH, role, "slow.toml")
    with open(site.folder / "slow.toml", "w") as config:
        node.send_signal(signal.SIGHUP)
        config.write((site.folder / f"{name}.toml").read_text())
    wait_for(lambda: "reloaded" in site.said(name) or node.poll() is not None, 30)
    assert node.poll() is None and "reloaded" in site.said(name)
