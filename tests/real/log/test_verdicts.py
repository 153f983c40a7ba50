"""A log's verdict comes from its bytes: recorded, lost, or not known."""
import gzip
import os
import shutil
import time
from datetime import datetime

import pytest

from rig import ROOT, Kserve, run, slow, steady

RECORDED, LOST, NOT_KNOWN = 0, 1, 3


@pytest.fixture
def robot(site):
    site.server(Kserve(slow(0.1, steady(0.5))).url, slots=2)
    return site.robot().drives()


def drive(robot):
    """Three times, a second apart, between which the robot drove."""
    times = []
    for _ in range(3):
        times.append(datetime.now().strftime("%Y-%m-%d %H:%M:%S.%f")[:-3])
        time.sleep(1)
        robot.drives(0.1)
    return times


def asked_about(site, folder, times):
    """The statuses of `at` and of `export`."""
    start, middle, stop = times
    export = site.leash("log", "export", folder, "--from", start, "--to", stop, "--csv", "rows.csv")
    return site.leash("log", "at", folder, middle).returncode, export.returncode


def verify(site, folder):
    done = site.leash("log", "verify", folder)
    return done.returncode, done.stdout.replace(str(folder), "FOLDER")


@pytest.mark.parametrize("how", ["exits", "is killed", "is emptied"])
def test_a_folder_denies_no_drive_that_it_lacks(site, robot, how):
    first = drive(robot)
    robot.kill() if how == "is killed" else robot.exit()
    copy = shutil.copytree(robot.log, site.folder / "copy")
    if how == "is emptied":
        shutil.rmtree(robot.log)
    robot.start()
    second = drive(robot.drives())
    robot.exit()
    folder, times = (robot.log, first) if how == "is emptied" else (copy, second)
    assert asked_about(site, folder, times) == (NOT_KNOWN, NOT_KNOWN)
    assert site.leash("log", "at", copy, first[1]).returncode != LOST


def test_a_restore_that_the_robot_cannot_read_is_not_taken_for_a_power_cut(site, robot):
    (backup := site.folder / "backup").mkdir()
    for file in sorted(robot.log.iterdir()):  # The mark first.
        shutil.copy2(file, backup)
    time.sleep(5)
    times = drive(robot)
    robot.exit()
    shutil.rmtree(robot.log)
    shutil.copytree(backup, robot.log)
    segment = next(robot.log.glob("*.leashlog"))
    segment.chmod(0)
    no_override = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
    robot.start(prefix=no_override if os.geteuid() == 0 else [])
    robot.drives().exit()
    segment.chmod(0o644)
    assert asked_about(site, robot.log, times) == (NOT_KNOWN, NOT_KNOWN)


@pytest.mark.parametrize("mark_too", [False, True])
@pytest.mark.spoils_logs
def test_a_disk_that_loses_synced_blocks_denies_no_drive(site, robot, mark_too):
    """With the mark, its files are those that an earlier power cut would have left."""
    mark, segment = robot.log / "0.leashmark", next(robot.log.glob("*.leashlog"))
    early = {path: path.read_bytes() for path in (mark, segment)}
    times = drive(robot)
    robot.kill()
    for path in early if mark_too else [segment]:
        path.write_bytes(early[path])
    assert asked_about(site, robot.log, times) == (NOT_KNOWN if mark_too else LOST,) * 2
    status, said = verify(site, robot.log)
    assert "what came next is not known" in said if mark_too else status == LOST


def test_every_copy_of_the_same_bytes_verifies_alike(site, robot):
    """The first takes the mark a second after the segment, as `scp -r` may."""
    (copy := site.folder / "copy").mkdir()
    for file in sorted(robot.log.iterdir(), reverse=True):
        shutil.copy(file, copy)
        time.sleep(1)
        robot.drives(0.1)
    verdict = verify(site, copy)
    assert verdict[0] == LOST and "log copy" in verdict[1]
    for i, how in enumerate(["for f in copy/*; do cp $f $TO; sleep 0.1; done", "cp -p copy/* $TO",
                             "tar -C copy -c . | tar -C $TO -x", "touch copy/*; cp -a copy/. $TO"]):
        (second := site.folder / f"second-{i}").mkdir()
        run("sh", "-c", how, cwd=site.folder, env=os.environ | {"TO": str(second)})
        assert verify(site, second) == verdict, how


def test_log_copy_gives_a_sound_copy_of_a_driving_robots_log(site):
    site.server(Kserve(slow(0.02, steady(0.5))).url, slots=2)
    robot = site.robot(log="keep_days = 1").drives()
    for i in range(30):
        copy = site.folder / f"copy-{i}"
        assert site.leash("log", "copy", robot.log, copy).returncode == 0
        status, said = verify(site, copy)
        assert status == RECORDED and "unreadable" not in said
        robot.drives(0.02)
    assert list(copy.glob("*.leashimg"))
    assert site.leash("log", "copy", robot.log, copy).returncode == 2


@pytest.mark.parametrize("has_times", [False, True])
def test_a_swapped_boards_pruned_segments_are_not_called_lost(site, robot, has_times):
    """An archive of 0.3.0 took a board's last boot only when that board was back, after another's.
    It noted no times, so the same lines stand for a boot that ran later, and is lost."""
    lines = []
    for number in 1, 2, 1:
        if lines:
            robot.start()
        robot.drives().exit()
        last = max(robot.log.glob("*.leashlog"))
        times = f" 1 1 {int(time.time() * 1000) - 1000} 0" if has_times else ""
        lines.append(f"{last.stem[11:]} {number} {number}{times}\n")
        if number == 2:
            shutil.rmtree(robot.log)
    (archive := site.folder / "archive").mkdir()
    shutil.copy(last, archive)
    (archive / "manifest.txt").write_text(lines[0] + lines[2] + lines[1])
    assert verify(site, archive)[0] == (RECORDED if has_times else NOT_KNOWN)


@pytest.mark.parametrize("name", ["own-log", "archive"])
def test_what_0_4_0_stored_opens_whole(make_site, name):
    site, stored = make_site(relays=0), ROOT / "tests/release-0.4.0"
    assert verify(site, stored / name)[0] == RECORDED
    assert site.leash("log", "export", stored / name, "--csv", "rows.csv").returncode == RECORDED
    header, rows = gzip.decompress((stored / f"{name}.csv.gz").read_bytes()).split(b"\n", 1)
    with_no_person = header + b',person,"site"\n' + rows.replace(b"\n", b",,\n")
    assert (site.folder / "rows.csv").read_bytes() == with_no_person
