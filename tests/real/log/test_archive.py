"""The archive keeps up with a robot, and neither's files are open to other users."""
import csv
import json
import re
import select
import shutil
import signal
import socket
import stat
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from rig import (FRAME, LEASH, ROOT, Kserve, free_port, get, isolate, need, nft, now, run, slow,
                 steady, wait_for)
from rig.archive import Archive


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


def test_a_log_passes_a_tunnel_that_drops_packets_of_over_1280_bytes(make_site):
    isolate()
    run("ip", "link", "set", "lo", "gso_max_segs", 1)
    nft("table ip tunnel { chain in { type filter hook input priority 0\n"
        "tcp dport 7310 ip length > 1280 drop\n}\n}\n")
    site = make_site()
    site.issue("robot-1", "robot")
    site.server(Kserve(slow(0.1, steady(0.5))).url, slots=2)
    archive = Archive(site, "", port=7310)
    robot = site.robot(log=archive.line).drives(2)

    def behind_s():
        return json.loads(site.leash("status", site.addresses[0], "--json", "--all").stdout)[
            "all_robots"][0].get("archive_behind_s")

    assert wait_for(behind_s, 60)
    assert robot.exit() == 0
    assert sum(path.stat().st_size for path in archive.segments_of(robot)) > 2000
    assert rows_in(site, archive.log_of(robot)) == robot.rows()


@pytest.mark.parametrize("killed_first", [False, True])
def test_the_archive_is_complete_after_a_clean_exit(site, archive, killed_first):
    robot = site.robot(log=archive.line).drives()
    robot.kill() if killed_first else robot.exit()
    robot.start()
    assert robot.drives().exit() == 0
    assert rows_in(site, archive.log_of(robot)) == robot.rows()
    assert ({path.name: path.read_bytes() for path in archive.segments_of(robot)}
            == {path.name: path.read_bytes() for path in robot.log.glob("*.leashlog")})
    assert site.leash("audit", robot.log, archive.log_of(robot)).returncode != 2
    (archive.folder / "newcomer").mkdir()
    assert site.leash("log", "verify", *archive.folder.iterdir()).returncode == 0


def test_an_exit_leaves_a_dead_call_and_calls_until_the_archive_is_back(site, archive):
    archive.kill()
    with socket.create_server(("127.0.0.1", archive.port)) as listener:
        listener.settimeout(40)
        robot = site.robot(log=archive.line).drives()
        dead = listener.accept()[0]
        with ThreadPoolExecutor() as threads, dead:
            status = threads.submit(robot.exit)
            listener.accept()[0].close()
            listener.close()
            archive.start()
            assert status.result() == 0
    assert rows_in(site, archive.log_of(robot)) == robot.rows()


def test_a_running_robot_leaves_a_call_that_has_died_in_silence(site, archive):
    """The longest pause between calls is 30 s, and the archive may be a minute behind."""
    with socket.create_server(("127.0.0.1", free_port())) as listener:
        listener.settimeout(40)
        site.robot(log='archive = "%s:%d"' % listener.getsockname()).drives()
        front = listener.accept()[0]
        with front, socket.create_connection(("127.0.0.1", archive.port)) as back:
            while True:
                ready = select.select([front, back], [], [], 40)[0][0]
                data = ready.recv(65536)
                if data[0] == 23:  # TLS's handshake is over.
                    break
                (back if ready is front else front).sendall(data)
            listener.settimeout(25)
            assert listener.accept()


def test_the_check_for_retiring_a_robot_fails_until_its_last_boot_is_archived(site, archive):
    row = re.search(r"\| retire a robot .*", (ROOT / "docs/logs.md").read_text())[0]
    on_robot, in_archive = re.findall("`(sha256sum .*?)`", row)

    def check():
        subprocess.run(on_robot, shell=True, cwd=robot.log, check=True, env={"HOME": site.folder})
        return subprocess.run(in_archive, shell=True, cwd=archive.log_of(robot),
                              env={"HOME": site.folder}).returncode

    robot = site.robot(log=archive.line).drives()
    robot.exit()
    robot.start()
    assert robot.drives().exit() == 0
    assert check() == 0
    max(archive.segments_of(robot)).unlink()
    assert check() != 0


def test_a_regions_archive_leaves_a_port_that_gets_no_answer(site):
    with socket.socket(type=socket.SOCK_DGRAM) as silent:
        silent.bind(("127.0.0.1", port := free_port()))
        silent.settimeout(30)
        site.keys("site", "--name", "leeds", "--planned-slots", 1, "--relay", f"127.0.0.1:{port}")
        (site.folder / "region").mkdir()
        shutil.copy(site.folder / "keyring.toml", site.folder / "region/leeds.toml")
        site.spawn("archive", LEASH, "archive", site.write(
            "archive.toml", 'hardware = "pretend"\nfolder = "archive"\nkeyring = "region"\n'
                            f'listen = "127.0.0.1:{free_port()}"'))
        first = silent.recvfrom(2000)[1]
        assert wait_for(lambda: silent.recvfrom(2000)[1] != first, 30)


def test_a_cut_in_a_retired_robots_last_segment_is_a_loss(site, archive):
    robot = site.robot(log=archive.line).drives()
    need(wait_for(lambda: robot.drives() and archive.segments_of(robot), 45), "nothing came")
    early = archive.segments_of(robot)[0].read_bytes()
    assert robot.drives().exit() == 0
    archive.segments_of(robot)[0].write_bytes(early)
    assert site.leash("log", "verify", archive.log_of(robot)).returncode == 1


def test_it_is_complete_after_a_program_exits_under_its_robot(site, archive):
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


def test_pythons_exit_brakes_every_robot_before_it_waits_for_the_archive(site, archive):
    """The robot that is watched is the last of four to start, and so to close."""
    for i in range(3):
        site.robot_config(f"idle-{i}", log=archive.line)
    robot = site.robot(log=archive.line, setup="""
import signal
signal.signal(signal.SIGINT, signal.default_int_handler)  # A shell ignores it for its jobs.
pairs = [socket.socketpair(type=socket.SOCK_DGRAM) for _ in range(3)]
idle = [leash.Robot(f"idle-{i}.toml", leash.descriptor_base(pair[1], obeys_deadlines=True))
        for i, pair in enumerate(pairs)]""").drives()
    archive.process.send_signal(signal.SIGSTOP)
    interrupted = now()
    robot.process.send_signal(signal.SIGINT)
    robot.process.wait(25)  # One wait of 10 s, and not one for each.
    assert robot.metres(interrupted + 5) == 0
    assert robot.said().count("stays on the robot") == 4


def open_to_others(*folders):
    return [path for folder in folders for path in [folder, *folder.rglob("*")]
            if path.stat().st_mode & stat.S_IRWXO]


def test_other_users_can_read_nothing(site, archive):
    robot = site.robot(log=archive.line, prefix=["sh", "-c", 'umask 0; exec "$@"', "-"]).drives()
    robot.do("robot.set_speed_limit(0.3)")
    assert robot.drives().exit() == 0
    assert list(robot.log.glob("*.leashimg")) and archive.segments_of(robot)
    assert not open_to_others(robot.log, site.folder / "robot-1.log.restraints", archive.folder)


def test_what_0_4_0_stored_is_closed_to_other_users(site, archive):
    stored = ROOT / "tests/release-0.4.0"
    folders = [shutil.copytree(stored / old, site.folder / new) for old, new in [
        ("own-log", "robot-1.log"), ("own-log.restraints", "robot-1.log.restraints"),
        ("archive", "archive/robot-1"), ("archive", "archive/retired")]]
    (folders[0] / "exports").mkdir()
    for folder in folders:
        for path in [folder, *folder.iterdir()]:
            path.chmod(0o755)
    archive.kill()
    archive.start()
    robot = site.robot(log=archive.line).drives()
    assert robot.exit() == 0
    assert not set(open_to_others(*folders)) & {*folders[1:], *robot.log.glob("*.leash*")}
    assert rows_in(site, archive.log_of(robot)) == robot.rows()


def test_nothing_else_has_its_mode_changed(site):
    site.server(Kserve(slow(0.1, steady(0.5))).url, slots=2)
    (shared := site.folder / "robot-1.log").mkdir()
    (shared / "index.html").touch()
    (stick := site.folder / "stick").mkdir()
    others = [shared, shared / "index.html", stick]
    for path in others:
        path.chmod(0o755)
    robot = site.robot().drives()
    assert site.leash("log", "copy", robot.log, stick).returncode == 0
    assert robot.exit() == 0
    assert open_to_others(shared, stick) == others


def test_a_board_with_a_new_key_credits_nothing_to_the_wrong_robot(site):
    site.server(Kserve(slow(0.1, steady(0.5))).url, slots=2)
    for name in "robot-1", "robot-2":
        site.issue(name, "robot")
    archive = site.archive()
    old = site.robot(log="keep_days = 1").drives()
    old.do("robot.mark('hit the rack')")
    old.drives(1).exit()
    shutil.copytree(old.log, site.folder / "robot-2.log",
                    ignore=shutil.ignore_patterns("*.leashlog"))
    new = site.robot(log=archive.line).drives(1)
    new.exit()
    assert archive.segments_of(new) and not list(archive.log_of(new).glob("*.leashclip"))
    assert 'is of the robot "robot-1"' in new.said()
    assert site.leash("log", "clips", new.log).stdout.startswith("robot-1: ")

    for segment in old.log.glob("*.leashlog"):
        shutil.copy(segment, new.log)
    site.leash("log", "export", new.log, "--csv", "ticks", "--track", "track", "--frames", "frames")
    ticks, track, frames = ((site.folder / name).read_text().splitlines()
                            for name in ("ticks", "track", "frames/frames.jsonl"))
    owners = [{(row["boot"], row["robot"]) for row in rows}
              for rows in (csv.DictReader(ticks), csv.DictReader(track), map(json.loads, frames))]
    assert len(owners[0]) == 2 and owners[0] == owners[1] == owners[2]
