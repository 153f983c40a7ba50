"""A log folder that cannot outlast a power cut is refused, unless the hardware is pretend."""
import subprocess

import pytest

from rig import LEASH, Kserve, isolate, now, run, slow, steady, wait_for
from rig.site import REAL

RENDERED = 'camera = "rendered"'


@pytest.fixture
def mounted(make_site):
    """Gives a site whose first robot's log is on that kind of file system."""
    points = []

    def mount(kind, point, options):
        point.mkdir()
        run("mount", "-t", kind, "-o", options, "none", point)
        points.append(point)

    def make(kind):
        isolate(network=False, mounts=True)
        site = make_site(on_disk=True)
        root, memory, card = (site.folder / name for name in ("root", "memory", "card"))
        if kind == "overlay":
            mount("tmpfs", memory, "size=2g")
            for folder in card, memory / "files", memory / "work":
                folder.mkdir()
            mount(kind, root, f"lowerdir={card},upperdir={memory}/files,workdir={memory}/work")
        else:
            mount(kind, root, "rw")
        (root / "log").mkdir()
        (site.folder / "robot-1.log").symlink_to(root / "log")
        site.server(Kserve(slow(0.1, steady(0.9))).url, slots=4)
        return site

    yield make
    for point in reversed(points):
        run("umount", "--lazy", point)


@pytest.mark.parametrize("kind, why", [("overlay", "is on an overlay"), ("tmpfs", "is in memory"),
                                       ("ramfs", "is in memory")])
def test_a_real_robot_does_not_start_on_it(mounted, kind, why):
    site = mounted(kind)
    robot = site.robot(hardware=REAL, top=RENDERED)
    assert robot.process.wait(20) != 0
    assert why in robot.said() and 'hardware = "pretend"' in robot.said()
    assert not robot.ticks() and not list(robot.log.iterdir())

    config = site.robot_config("robot-1", hardware=REAL, limits="base_timeout_ms = 40")
    check = site.leash("robot", config, "--check")
    assert check.returncode == 2 and why in check.stderr


def test_a_pretend_robot_drives_and_its_log_says_what_it_is(mounted):
    site = mounted("tmpfs")
    robot = site.robot().drives()
    assert "its hardware is pretend" in site.leash("log", "show", robot.log).stdout


@pytest.fixture
def plug(make_site):
    """Gives a site, and a function that mounts one and the same disk at a folder."""
    isolate(network=False, mounts=True)
    site = make_site()
    site.server(Kserve(slow(0.1, steady(0.5))).url, slots=2)
    points = [site.folder / "disk"]
    points[0].mkdir()
    run("mount", "-t", "tmpfs", "none", points[0])

    def mount(point):
        point.mkdir(exist_ok=True)
        run("mount", "--bind", points[0], point)
        points.append(point)

    yield site, mount
    for point in reversed(points):
        subprocess.run(["umount", "--lazy", point], capture_output=True)


def test_a_robot_stands_while_its_card_is_unmounted(plug):
    site, mount = plug
    mount(site.folder / "robot-1.log")
    robot = site.robot().drives()
    run("umount", "--lazy", robot.log)
    assert wait_for(lambda: "is gone; mount it" in robot.said(), 20)
    assert wait_for(lambda: robot.metres(now() - 1) == 0, 20)
    assert not list(robot.log.glob("*.leashlog"))
    mount(robot.log)
    robot.drives()


def test_an_archive_confirms_nothing_while_its_volume_is_unmounted(plug):
    site, mount = plug
    mount(site.folder / "archive")
    site.issue("robot-1", "robot")
    archive = site.archive()
    run("umount", "--lazy", archive.folder)
    robot = site.robot(log=archive.line).drives()
    robot.exit()
    assert "stays on the robot" in robot.said() and not list(archive.folder.iterdir())
    mount(archive.folder)
    robot.start()
    robot.drives().exit()
    assert len(archive.segments_of(robot)) == 2


def test_a_real_archive_does_not_start_in_memory(site):
    site.archive().kill()
    config = site.folder / "archive.toml"
    config.write_text(config.read_text().replace('"pretend"', '"real"'))
    for flags in [], ["--check"]:
        done = site.leash("archive", config, *flags)
        assert done.returncode == 2 and "is in memory" in done.stderr


@pytest.mark.parametrize("mounts, folder, why", [
    ("true", "missing/../memory/log", "is in memory"),
    ("mkfs.ext4 -q memory/image 8M && mount -o loop memory/image there && rm memory/image",
     "there/log", "whose file has been deleted"),
    ("truncate -s 128M memory/image && mkfs.btrfs -q memory/image && "
     "mount -o loop memory/image there", "there/log", "memory/image is in memory"),
    ("mkdir card memory/files memory/work && "
     "fuse-overlayfs -o lowerdir=card,upperdir=memory/files,workdir=memory/work there",
     "there/log", "is on an overlay"),
], ids=["dots", "deleted image", "btrfs", "fuse"])
def test_memory_is_seen_behind_other_things(make_site, mounts, folder, why):
    site = make_site(on_disk=True)
    site.write("archive.toml", f'folder = "{folder}"\nkeyring = "keyring.toml"\n'
                               f'relays = "{site.addresses[0]}"')
    script = (f"mkdir memory there && mount -t tmpfs none memory && {mounts} || exit 77; "
              '"$0" archive archive.toml --check; status=$?; umount there; exit $status')
    done = subprocess.run(["unshare", "-m", "sh", "-c", script, LEASH], cwd=site.folder,
                          capture_output=True, text=True)
    if done.returncode in (1, 77):
        pytest.skip("this machine allows no such mount")
    assert done.returncode == 2 and why in done.stderr
