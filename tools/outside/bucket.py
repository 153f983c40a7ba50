"""Plays a seeded history of recordings on an estate whose archive has a bucket.

The robots' cards are so small that they delete all that they may. bucket_judge.py judges it.
"""

import contextlib
import ctypes
import json
import os
import random
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from signal import SIGKILL

from bucket_judge import ARCHIVED, RECORDERS, WARNS_S, BucketRecord, digest, judge_bucket
from deployed import free_port, install
from doctored_bucket import check_doctored_bucket
from estate import WARM_UP_S, Act, EstateHistory
from estate_deployed import Estate
from estate_record import HUBS, ZONES
from findings import Findings
from history_player import repeat
from history_region import HERE
from program import comes_true

SEAWEED = HERE.parent.parent / "build-checks/seaweedfs"
FRONT_PORT, CLONE_NEWNS = 7320, 0x20000
MOODS = ["slow", "full", "down", "refusing", "pretending", "denying"]
FAULTS_S, CALM_S = 100, 70


class Stored(Estate):
    def __init__(self, folder: Path, stack: contextlib.ExitStack) -> None:
        super().__init__(folder, stack)
        self._add_store()
        for machine in ARCHIVED:
            (card := folder / machine / "log").mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "card", card], check=True)
            stack.callback(partial(subprocess.check_call, ["umount", "--lazy", card]))
            config = folder / machine / "node.toml"
            config.write_text(config.read_text().replace(
                "images_mb = 0", "images_mb = 0\nclips_mb = 8\narchive_kb_s = 2000"))
            self.commands[machine].append("large")

    def _add_store(self) -> None:
        at, disk = self._add_machine("store"), self.folder / "store"
        # The store also makes sockets in /tmp, which it names by these ports.
        ports = {f"{part}.port{grpc}": free_port() for grpc in ("", ".grpc")
                 for part in ("master", "volume", "filer", "s3")}
        self.store = f"http://127.0.0.1:{ports['s3.port']}/logs"
        (disk / "mood").touch()
        (disk / "users.json").write_text(json.dumps({"identities": [
            dict(name="anonymous", actions=["Admin"]),
            dict(name="archive", actions=["Read", "Write", "List"],
                 credentials=[dict(accessKey="archive", secretKey="not-a-secret")])]}))
        self.commands["store.front"] = ["/usr/bin/python3", HERE / "history/front.py", at,
                                        str(FRONT_PORT), ports["s3.port"], disk / "mood"]
        self.commands["store.server"] = [
            "env", "-C", disk, SEAWEED / "bin/weed", "server", "-dir=.", "-ip=127.0.0.1",
            "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.volumeSizeLimitMB=64",
            "-master.electionTimeout=200ms", "-volume.max=100", "-s3", "-s3.config=users.json",
            "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock",
            *(f"-{name}={port}" for name, port in ports.items())]
        (self.folder / "archive/credentials").write_text(
            "aws_access_key_id = archive\naws_secret_access_key = not-a-secret\n")
        with (self.folder / "archive/node.toml").open("a") as config:
            config.write(f"[bucket]\nurl = 'http://{at}:{FRONT_PORT}/logs/all'\n"
                         "credentials = 'credentials'\n")


class BucketHistory(EstateHistory):
    def __init__(self, estate: Stored) -> None:
        super().__init__(estate)
        self.store = estate.store
        self.cards: dict[Path, int] = {}  # A file that is kept open can be read once it is deleted.

    def make_bucket(self) -> bool:
        return all(self.run("store", "curl", "-s", "--noproxy", "*", "-m", "20", "-o", os.devnull,
                            "-w", "%{http_code}", "-X", "PUT", "-H", "content-type: text/plain",
                            "--data-raw", body, self.store + key
                            ).stdout in ("200", "409") for key, body in (("", ""), ("/up", "up")))

    def note(self, kind: str, path: Path) -> None:
        file = self.cards.pop(path)
        with self.event(kind, machine=path.parent.parent.name, name=path.name) as event:
            content = os.pread(file, os.fstat(file).st_size, 0)
            event.update(digest=digest(content), bytes=len(content.rstrip(b"\0")))
        os.close(file)

    def watch_cards(self, _: random.Random | None = None) -> None:
        for path in [path for path, file in self.cards.items() if not os.fstat(file).st_nlink]:
            self.note("deleted", path)
        for machine in ARCHIVED:
            for path in {*(self.folder / machine).glob("log/*-*.leash[lc]*")} - self.cards.keys():
                with contextlib.suppress(FileNotFoundError):
                    self.cards[path] = os.open(path, os.O_RDONLY)
        time.sleep(0.05)

    def ask_status(self, rng: random.Random) -> None:
        self.ask("status", "status", rng.choice(self.estate.relays_of("vendor")), "--all",
                 machine="vendor", who="vendor")
        time.sleep(rng.uniform(1, 3))

    def record(self, who: str, rng: random.Random) -> None:
        whom, megabytes = rng.choice(RECORDERS[who]), rng.choice([1, 1, 2, 3, 500])
        said = self.order("record", who, "record", str(megabytes), *whom, "--why", f"<{who}>",
                          whom=whom, megabytes=megabytes)["said"] or {}
        if said.get("id"):
            self.calm.wait(rng.uniform(15, 50))
            self.lift(who, said["id"])
        self.calm.wait(12)

    def restart(self, rng: random.Random) -> None:
        """Each boot seals a segment. A pause would begin an incident's clip."""
        machine = rng.choice(ARCHIVED)
        with self.claim(machine) as free:
            if free and not self.calm.wait(rng.uniform(0, 8)):
                self.strike(machine, rng.choice(["kill", "end", "end", "cut"]),
                            rng.choice([0.05, 0.3, 1, 4]))

    def spoil(self, mood: str, for_s: float) -> None:
        with self.event("fault", how=mood, victims=["store"]):
            (self.folder / "store/mood").write_text(mood)
            time.sleep(for_s)
            (self.folder / "store/mood").write_text("")

    def fail_store(self, rng: random.Random) -> None:
        """The last outage is so long that status must warn of it."""
        while self.now() < self.faults_end:
            time.sleep(rng.uniform(8, 25))
            how, for_s = rng.choice([*MOODS, "kill", "pause", "cut"]), rng.uniform(2, 20)
            if how in MOODS:
                self.spoil(how, for_s)
            else:
                self.strike("store" if how == "cut" else "store.server", how, for_s)
        self.spoil(rng.choice(MOODS), WARNS_S + 5)
        self.calm.set()

    def strike(self, name: str, how: str, for_s: float) -> None:
        if name == "store":  # It has no process of that name.
            with self.event("fault", how=how, victims=[name]):
                self.lose([(self.addresses[name][0], "all")], for_s)
        else:
            super().strike(name, how, for_s)

    def fail_archive(self, rng: random.Random) -> None:
        how = rng.choice(["kill", "end", "pause", "cut", "live", *["old disk", "empty disk"] * 2])
        if self.calm.wait(rng.uniform(5, 25) if self.now() < self.faults_end else 70):
            return
        if how == "live":
            with self.event("fault", how="emptied disk", victims=["archive"]):
                shutil.rmtree(self.folder / "archive/logs", ignore_errors=True)
        else:
            self.strike("archive", how, rng.choice([0.05, 1, 4]))

    def play(self, seed: int) -> None:
        self.start(seed)
        if not comes_true(self.make_bucket):
            raise RuntimeError("the store did not start")
        time.sleep(WARM_UP_S)
        self.faults_end = self.now() + FAULTS_S
        troubles: list[Act] = [
            *(partial(self.record, who) for who in RECORDERS), partial(self.operate, "c1"),
            self.restart, self.restart, self.fail_store, self.fail_archive,
            partial(self.fail, HUBS, 24), partial(self.fail, [f"pod-{each}" for each in ZONES], 40)]
        watchers: list[Act] = [self.watch_cards, self.ask_status]
        with ThreadPoolExecutor(len(troubles + watchers)) as pool:
            actors = [pool.submit(repeat, act, self.calm if act in troubles else self.over,
                                  f"{seed} {role}")
                      for role, act in enumerate(troubles + watchers)]
            try:
                for actor in actors[:len(troubles)]:
                    actor.result(timeout=400)
                with self.event("calm"):
                    time.sleep(CALM_S)
            finally:
                self.calm.set()
                self.over.set()
        for actor in actors:
            actor.result()
        self.finish()

    def wipe(self, names: list[str], rng: random.Random, spared: tuple[str, ...] = ()) -> None:
        """No robot loses its card here, so all that it wrote is due."""
        super().wipe([name for name in names if name in HUBS], rng, spared)

    def finish(self) -> None:
        """With the robots off, the archive loses its disk once more."""
        running, logs = self.estate.running, self.folder / "archive/logs"
        with self.event("end") as event:
            event["dead"] = [name for name, each in running.items() if each.poll() is not None]
            for machine in ARCHIVED:
                running[machine].terminate()
            event["exits"] = {each: running[each].wait() for each in ARCHIVED}
        self.watch_cards()
        for path in list(self.cards):
            self.note("left", path)
        self.estate.end("archive", SIGKILL)
        shutil.move(logs, self.folder / "archive-at-end")
        self.estate.boot("archive")
        comes_true(lambda: len([*logs.glob("*/*/bucket.restored")]) == len(ARCHIVED)
                   and not [*logs.glob("**/bucket.restoring")])
        fetched = self.folder / "fetched"
        reads: list[list[str | Path]] = [
            ["fetch", self.folder / "archive/node.toml", fetched], ["verify", fetched],
            ["verify", logs], ["clips", fetched],
            ["export", fetched, "--frames", self.folder / "frames"]]
        for words in reads:
            with self.event("read", words=list(map(str, words))) as event:
                done = self.run("archive", self.estate.leash.path, "log", *words)
                event.update(status=done.returncode, said=done.stdout + done.stderr)
        for machine in ARCHIVED:
            self.estate.leash("log", "export", fetched / machine.replace("-", "/", 1), "--csv",
                              self.folder / f"{machine}.csv")


def check_bucket(release: Path, scratch: Path, seed: int) -> tuple[str, Findings]:
    scratch.mkdir()
    install(release, scratch)
    subprocess.run([HERE.parent / "conda-env", SEAWEED, "seaweedfs=4.18"], check=True)
    if ctypes.CDLL(None).unshare(CLONE_NEWNS):
        raise PermissionError("the robots' cards need a mount namespace, and so root")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    with contextlib.ExitStack() as stack:
        BucketHistory(Stored(scratch, stack)).play(seed)
    shutil.rmtree(scratch / "prefix")
    seen, findings = judge_bucket(record := BucketRecord(scratch))
    if not findings.counts:
        findings = check_doctored_bucket(record)
    return f"{f'bucket-{seed}':24} {seen}", findings
