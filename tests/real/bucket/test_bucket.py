"""With a bucket, the record outlasts the archive's disk."""
import json
import os
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from rig import LEASH, Kserve, get, isolate, need, run, slow, steady, wait_for
from rig.basics import run_to_end
from rig.store import FAULTS, KEY, SECRET, Store, install_store
from rig.verdicts import promise


class Fleet:
    """Its robots' disks are short, so they delete all that they may. Each boot seals a segment."""

    def __init__(self, make_site, count):
        install_store()
        isolate(mounts=True)
        self.site = site = make_site()
        self.store = Store(site)
        site.server(Kserve(slow(0.1, steady(0.5))).url, slots=count)
        for number in range(1, count + 1):
            site.issue(f"robot-{number}", "robot")
            (folder := site.folder / f"robot-{number}.log").mkdir()
            run("mount", "-t", "tmpfs", "-o", "size=300m", "card", folder)
        need(wait_for(lambda: get(site.addresses[0], "/healthz")[0] == 200, 20), "no relay")
        self.archive = site.archive(self.store.table)
        self.robots = [site.robot(log=self.archive.line + "\narchive_kb_s = 5000")
                       for _ in range(count)]
        self.written = {}

    def end_boot(self, robot):
        assert robot.drives().exit() == 0
        self.written |= files_in(robot.log, robot.name)

    def reboot(self, robot, times=1):
        for _ in range(times):
            self.end_boot(robot)
            robot.start()

    def fetch(self, *words):
        shutil.rmtree(self.site.folder / "fetched", ignore_errors=True)
        return self.site.leash("log", "fetch", "archive.toml", "fetched", *words)

    def in_bucket(self):
        self.fetch()
        return logs_in(self.site.folder / "fetched")

    def findings(self):
        return json.dumps(json.loads(self.site.status("--json").stdout)["findings"])


def files_in(folder, name):
    return {(name, path.name): path.read_bytes() for path in folder.glob("*.leash[lc]*")
            if "~open" not in path.name}


def logs_in(root):
    return {key: data for folder in root.glob("*")
            for key, data in files_in(folder, folder.name).items()}


@pytest.fixture
def make_fleet(make_site):
    fleets = []
    yield lambda count: fleets.append(Fleet(make_site, count)) or fleets[-1]
    for fleet in fleets:
        for robot in fleet.robots:  # The rig still audits each log.
            copy = shutil.copytree(robot.log, fleet.site.folder / "card")
            run("umount", "--lazy", robot.log)
            copy.replace(robot.log)


@pytest.mark.parametrize("archive_dies", [True, False])
def test_a_fleets_record_verifies_after_the_archives_disk_is_wiped_under_load(make_fleet,
                                                                              archive_dies):
    fleet = make_fleet(4)
    site, archive, (retired, *driving) = fleet.site, fleet.archive, fleet.robots
    retired.drives().do("robot.mark('hit the rack')")
    is_over = threading.Event()

    def work(robot):
        while not is_over.is_set():
            fleet.reboot(robot)
        fleet.reboot(robot)  # Its first call brings what the wipe cut short.
        fleet.end_boot(robot)

    def deleted():
        return [(name, file) for name, file in list(fleet.written)
                if not (site.folder / f"{name}.log" / file).exists()]

    with ThreadPoolExecutor() as threads:
        working = [threads.submit(work, robot) for robot in driving]
        try:
            fleet.reboot(retired, 3)
            fleet.end_boot(retired)
            need(wait_for(lambda: len({name for name, _ in deleted()}) == 4, 60), "none deleted")
            only_in_bucket = deleted()
            if archive_dies:
                archive.kill()
            shutil.rmtree(archive.folder, ignore_errors=not archive_dies)
            if archive_dies:
                archive.start()
            assert wait_for(lambda: len(deleted()) >= len(only_in_bucket) + 6, 60)
        finally:
            is_over.set()
        for one in working:
            one.result()

    assert wait_for(lambda: logs_in(archive.folder) == fleet.written
                    and len(list(archive.folder.glob("*/bucket.restored"))) == 4
                    and not list(archive.folder.glob("*/bucket.restoring")), 60)
    assert any(file.endswith(".leashclip") for _, file in fleet.written)
    assert wait_for(lambda: fleet.in_bucket() == fleet.written, 30)
    for folder in "archive", "fetched":
        verified = site.leash("log", "verify", folder)
        assert (verified.returncode, verified.stdout.count("is intact")) == (0, 4), verified.stdout


@pytest.mark.parametrize("fault", FAULTS)
def test_a_failing_store_loses_nothing_and_status_says_so(make_fleet, fault):
    fleet = make_fleet(1)
    robot, archive = fleet.robots[0], fleet.archive
    fleet.store.fault = FAULTS[fault]
    fleet.reboot(robot, 4)
    assert fleet.written.items() <= logs_in(archive.folder).items()
    assert wait_for(lambda: "the archive's bucket is" in fleet.findings(), 90)
    assert {"slow": "it is slow", "full": "InsufficientStorage", "down": "no data",
            "refusing": "403"}[fault] in archive.said()
    if fault != "slow":  # That one does take the files in the end.
        with promise():
            assert fleet.written.items() <= files_in(robot.log, robot.name).items()

    fleet.store.fault = None
    assert wait_for(lambda: fleet.written.items() <= fleet.in_bucket().items(), 90)
    assert wait_for(lambda: "bucket" not in fleet.findings(), 90)
    fleet.end_boot(robot)
    assert len(list(robot.log.glob("*.leashlog"))) == 2
    assert fleet.in_bucket() == fleet.written


def test_a_span_is_fetched_with_only_the_buckets_table_and_the_environment(make_fleet):
    fleet = make_fleet(1)
    site, robot = fleet.site, fleet.robots[0]
    fleet.end_boot(robot)
    rows = robot.rows()
    site.write("bucket.toml", f'[bucket]\nurl = "{fleet.store.url}"')
    bare = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")}

    def fetch(to, *words, **environment):
        return run_to_end(LEASH, "log", "fetch", "bucket.toml", to, *words, cwd=site.folder,
                          env=bare | environment)

    keys = {"AWS_ACCESS_KEY_ID": KEY, "AWS_SECRET_ACCESS_KEY": SECRET}
    assert fetch("span", "robot-1", "--from", rows[5]["time"], "--to", rows[9]["time"],
                 **keys).returncode == 0
    assert site.leash("log", "at", "span/robot-1", rows[7]["time"]).returncode == 0
    assert fetch("none", "--to", "2021-01-01 12:00", **keys).returncode == 3
    for refused, why in [(fetch("span", **keys), "not empty"),
                         (fetch("none", "robot-9", **keys), "no log is at"),
                         (fetch("none", "../robot-1", **keys), "is not like"),
                         (fetch("none"), "AWS_ACCESS_KEY_ID"),
                         (fetch("none", **keys | {"AWS_SECRET_ACCESS_KEY": "wrong"}), "403")]:
        assert refused.returncode == 2 and why in refused.stderr
    assert not (site.folder / "none").exists()
    assert fetch("half", "robot-1", "robot-9", **keys).returncode == 2
    assert [site.leash("log", "verify", one).returncode for one in ("span", "half")] == [0, 1]

    site.write("bucket.toml", fleet.store.table)
    site.write("credentials", f"\ufeffAWS_ACCESS_KEY_ID='{KEY}'\r\n[default]\r\n"
                              f'aws_secret_access_key = "{SECRET}"  # Ours.\r\n'
                              "[other]\r\naws_secret_access_key = wrong\r\n")
    assert fetch("whole").returncode == 0


def test_a_restore_ends_with_the_newest_files_if_the_disk_is_smaller_than_the_bucket(make_site):
    install_store()
    isolate(mounts=True)
    site = make_site()
    store, folder = Store(site), site.folder / "archive"
    names = [f"{number:010}-00000000000000aa.leashlog" for number in range(1, 61)]
    for name in names:
        need(store.ask("PUT", f"/yard/robot-1/{name}", "x" * 100_000) == 200, "the store refuses")
    folder.mkdir()
    run("mount", "-t", "tmpfs", "-o", "size=4m", "small", folder)
    archive = site.archive(store.table)
    assert wait_for(lambda: (folder / "robot-1/bucket.restored").exists(), 60)
    held = sorted(path.name for path in folder.glob("robot-1/*.leashlog"))
    assert 30 < len(held) < 41 and held == names[-len(held):]
    assert wait_for(lambda: "stay in the bucket alone" in archive.said(), 10)
    run("umount", "--lazy", folder)


def test_odd_names_and_long_listings_come_back_as_they_went(site):
    install_store()
    store = Store(site)
    folder = site.folder / "archive/leeds/a b+c&d=é%2F<\\..\\x"
    folder.mkdir(parents=True)
    for number in range(1, 1011):  # A listing's page has 1,000.
        (folder / f"{number:010}-00000000000000aa-1893456000.leashclip").write_text(str(number))
    written = logs_in(folder.parent)
    archive = site.archive(store.table)
    assert "which it can list" in site.leash("archive", "archive.toml", "--check").stdout

    def fetched():
        shutil.rmtree(site.folder / "fetched", ignore_errors=True)
        site.leash("log", "fetch", "archive.toml", "fetched", "leeds")
        return logs_in(site.folder / "fetched/leeds")

    last = max(written)[1]
    assert wait_for(lambda: store.ask(
        "GET", f"/yard/leeds/a%20b%2Bc%26d%3D%C3%A9%252F%3C%255C..%255Cx/{last}") == 200, 120)
    assert fetched() == written
    archive.kill()
    site.write("archive.toml",
               (site.folder / "archive.toml").read_text().replace("/logs/", "/no-such/"))
    checked = site.leash("archive", "archive.toml", "--check")
    assert checked.returncode == 2 and "NoSuchBucket" in checked.stderr
