"""The archive keeps up with a robot, and neither's files are open to other users."""
import csv
import shutil
import signal
import stat
from pathlib import Path

import pytest

from rig import FRAME, ROOT, Kserve, get, need, now, slow, steady, wait_for


@pytest.fixture
def archive(site):
    site.issue("robot-1", "robot")
    site.server(Kserve(slow(0.1, steady(0.5))).url, slots=2)
    # So that the archive's first call to the relay is answered.
    need(wait_for(lambda: get(site.addresses[0], "/healthz")[0] == 200, 20), "no relay")
    return site.archive()


def rows_in(site, folder):
    if site.leash("log", "export", folder, "--csv", "archived.csv").returncode != 0:
        return []
    return list(csv.DictReader((site.folder / "archived.csv").read_text().splitlines()))


def test_a_dead_disk_loses_a_minute_at_most(site, archive):
    robot = site.robot(log=archive.line).drives()
    began, driven = now(), [row for row in robot.logged() if row["confirmed"] == "1"]
    assert driven
    while driven[-1] not in rows_in(site, archive.log_of(robot)):
        assert now() < began + 60
        robot.drives()
    robot.kill()
    shutil.rmtree(robot.log)
    assert site.leash("log", "verify", archive.log_of(robot)).returncode == 0
    assert all(row["confirmed"] == "1" for row in rows_in(site, archive.log_of(robot))[-20:])


@pytest.mark.parametrize("killed_first", [False, True])
def test_the_archive_is_complete_after_a_clean_exit(site, archive, killed_first):
    robot = site.robot(log=archive.line).drives()
    robot.kill() if killed_first else robot.exit()
    robot.start()
    assert robot.drives().exit() == 0
    assert rows_in(site, archive.log_of(robot)) == robot.rows()
    assert ["~open" in path.name for path in archive.segments_of(robot)] == [False, True]
    assert site.leash("audit", robot.log, archive.log_of(robot)).returncode != 2
    (archive.folder / "newcomer").mkdir()
    assert site.leash("log", "verify", *archive.folder.iterdir()).returncode == 0


def test_so_it_is_after_a_program_exits_under_its_robot(site, archive):
    config = site.robot_config("robot-1", log=archive.line, limits="base_timeout_ms = 0")
    program = site.compile(Path(__file__).parent / "exits.cpp")
    assert site.spawn("robot-1", program, config, FRAME).wait(40) == 0
    rows = rows_in(site, archive.folder / "robot-1")
    assert rows == rows_in(site, site.folder / "robot-1.log")
    assert any(row["source"] == "plan" for row in rows)


def test_a_frozen_archive_holds_up_an_exit_only_briefly(site, archive):
    robot = site.robot(log=archive.line).drives()
    archive.process.send_signal(signal.SIGSTOP)
    assert robot.exit() == 0
    archive.process.send_signal(signal.SIGCONT)
    robot.start()
    assert robot.drives().exit() == 0
    assert rows_in(site, archive.log_of(robot)) == robot.rows()


def open_to_others(*folders):
    return [path for folder in folders for path in [folder, *folder.rglob("*")]
            if path.stat().st_mode & stat.S_IRWXO]


def test_other_users_can_read_nothing(site, archive):
    robot = site.robot(log=archive.line, prefix=["sh", "-c", 'umask 0; exec "$@"', "-"]).drives()
    robot.do("robot.set_speed_limit(0.3)")
    assert robot.drives().exit() == 0
    assert list(robot.log.glob("*.leashimg")) and archive.segments_of(robot)
    assert not open_to_others(robot.log, site.folder / "robot-1.log.restraints", archive.folder)


def test_folders_of_0_4_0_are_closed_to_other_users(site, archive):
    stored = ROOT / "tests/release-0.4.0"
    folders = [shutil.copytree(stored / old, site.folder / new) for old, new in [
        ("own-log", "robot-1.log"), ("own-log.restraints", "robot-1.log.restraints"),
        ("archive", "archive/robot-1"), ("archive", "archive/retired")]]
    for folder in folders:
        folder.chmod(0o755)
    archive.kill()
    archive.start()
    robot = site.robot(log=archive.line).drives()
    assert robot.exit() == 0
    assert not set(open_to_others(*folders)) & set(folders)
    assert rows_in(site, archive.log_of(robot)) == robot.rows()
