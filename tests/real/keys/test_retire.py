"""`leash keys retire` asks the relays who would be locked out."""
import shutil
import signal
import subprocess

import pytest

from rig import LEASH, Kserve, get, need, run, slow, steady, wait_for


def reload(site, *processes):
    for process in processes:
        before = site.said(process.name).count("reloaded")
        process.send_signal(signal.SIGHUP)
        need(wait_for(lambda: site.said(process.name).count("reloaded") > before, 30), "no reload")


def asking(site):
    return lambda: site.leash("keys", "retire", "keyring.toml", "--relay", site.addresses[0])


def refuses(retire, words):
    """A relay that stalls is refused for its silence, so that is tried again."""
    def says_so():
        done = retire()
        assert done.returncode == 2, done.stdout
        return words in done.stderr

    return wait_for(says_so, 30)


class Master:
    """The master keyring's disk: a folder, or an image that is mounted for each command."""

    def __init__(self, site, as_image):
        self.site, self.as_image = site, as_image
        self.folder, self.image = site.folder / "master", site.folder / "disk"
        self.folder.mkdir()
        if as_image:
            run("mkfs.ext4", "-q", "-I", "256", self.image, "4M")
            if self.run("true").returncode != 0:
                pytest.skip("this machine allows no loop mount")
        # Only `init` made a list of names that earlier releases trusted.
        self.keys("init")

    def run(self, *command):
        mounted = ["unshare", "-m", "sh", "-c", 'mount -o loop disk master && "$@"', "-"]
        return subprocess.run([*mounted * self.as_image, *command], cwd=self.site.folder,
                              capture_output=True, text=True)

    def keys(self, verb, *words):
        return self.run(LEASH, "keys", verb, "master/keyring.toml", *words)

    def install(self):
        need(self.run("cp", "master/keyring.toml", ".").returncode == 0, "no keyring to install")

    def copy(self, restoring):
        copy = shutil.copy if self.as_image else shutil.copytree
        ends = [self.image if self.as_image else self.folder, self.site.folder / "backup"]
        if restoring and not self.as_image:
            shutil.rmtree(self.folder)
        copy(*(reversed(ends) if restoring else ends))


@pytest.mark.parametrize("as_image", [True, False])
def test_a_restored_master_does_not_lock_out_a_newer_node(site, as_image):
    site.relays[0].kill()
    site.relays[0].wait()
    master = Master(site, as_image)
    master.keys("issue", "server-1", "--role", "server")
    master.copy(restoring=False)
    master.keys("issue", "robot-1", "--role", "robot")
    master.install()
    site.start_relay()
    server = site.server(Kserve(slow(0.05, steady(0.5))).url)
    robot = site.robot().drives()

    master.copy(restoring=True)
    master.keys("rotate")
    master.keys("issue", "server-1")
    assert master.keys("retire").returncode == 2

    def retire():
        return master.keys("retire", "--relay", site.addresses[0])

    assert refuses(retire, "install this keyring there")
    master.install()
    reload(site, *site.relays)
    assert refuses(retire, "robot robot-1 (not in this keyring), server server-1.")

    master.keys("issue", "robot-1", "--role", "robot")
    reload(site, server)
    robot.do("robot.reload_key()")
    assert wait_for(lambda: retire().returncode == 0, 40), retire().stderr
    master.install()
    reload(site, *site.relays)
    robot.drives(1)


def test_a_silent_relay_may_know_of_a_node(make_site):
    site = make_site(relays=2)
    site.keys("rotate")
    need(wait_for(lambda: "relay-1" in get(site.addresses[0], "/state")[1], 30), "no cluster")
    reload(site, *site.relays)
    site.relays[1].send_signal(signal.SIGSTOP)
    retire = asking(site)
    assert refuses(retire, "relay-1 does not answer")
    site.relays[1].send_signal(signal.SIGCONT)
    assert wait_for(lambda: retire().returncode == 0, 30)


def test_a_relay_that_has_restarted_cannot_speak_for_a_node_that_is_off(site):
    server = site.server(Kserve(slow(0.05, steady(0.5))).url)
    robot = site.robot().drives()
    robot.exit()
    site.keys("rotate")
    site.keys("issue", server.name, robot.name)
    site.relays[0].kill()
    site.relays[0].wait()
    site.start_relay()
    reload(site, server)
    retire = asking(site)
    assert refuses(retire, "may still have an old key: robot robot-1.")
    robot.start()
    robot.drives()
    assert wait_for(lambda: retire().returncode == 0, 30)
