"""The logs and keyrings that earlier releases wrote still mean what they meant."""

import csv
import gzip
import shutil
from pathlib import Path

from findings import Findings
from program import Leash

# Each release's stored log, the ticks that it missed, and its keyring's digest.
RELEASES = {"release-0.1.0": ("log/format-1", 5, "2a1cb1c7"),
            "release-0.2.0": ("release-0.2.0/log", 0, "90a9d32c"),
            "release-0.3.0": ("release-0.3.0/log", 0, "e4646786"),
            "release-0.4.0": ("release-0.4.0/log", 0, "db5e6c42")}
# From the records that 0.2.0 added.
TOLD = ("0.3 m/s", "next", "done = 1", "goal image", "weight of 2", "0.15 m")
LONGEST_SCHEDULE_TICKS = 115


def check_released(leash: Leash, tests: Path, scratch: Path) -> Findings:
    findings = Findings()

    def expect(status: int, *words: str | Path, saying: tuple[str, ...] = ()) -> None:
        got, said = leash(*words)
        if got != status or not all(each in said for each in saying):
            findings.add("released", f"{' '.join(map(str, words))}: {got}, {said[-300:]!r}")

    for release, (stored, missed, digest) in RELEASES.items():
        log, ticks = shutil.copytree(tests / stored, scratch / release), scratch / f"{release}.csv"
        expect(0, "log", "verify", log)
        expect(bool(missed), "audit", log, saying=(f"BROKEN: {missed} in all",) * bool(missed))
        expect(0, "log", "export", log, "--csv", ticks)
        export = tests / max(release, "release-0.2.0") / f"{Path(stored).name}.csv.gz"
        with gzip.open(export, "rt") as before, ticks.open() as now:
            old, new = list(csv.DictReader(before)), list(csv.DictReader(now))
        # These logs do not prove that the next boot cut the last one's candidates short.
        last = {row["boot"]: int(row["tick"]) for row in old}
        more = [row for row in new if int(row["tick"]) > last[row["boot"]]]
        new = [row for row in new if int(row["tick"]) <= last[row["boot"]]]
        plans = {(row["boot"], row["frame"]) for row in old}
        top_speed = max(abs(float(row["v"])) for row in old)
        if any(row["confirmed"] != "0" or (row["boot"], row["frame"]) not in plans
               or int(row["tick"]) > last[row["boot"]] + LONGEST_SCHEDULE_TICKS
               or abs(float(row["v"])) > top_speed for row in more):
            findings.add("released", f"{ticks} has more than the candidates of its last plans")
        if len(old) != len(new) or any(not a.items() <= b.items() for a, b in zip(old, new)):
            findings.add("released", f"{ticks} differs from {export}")

        keyring = Path(shutil.copy(tests / release / "keyring.toml", log))
        keyring.chmod(0o600)
        expect(0, "keys", "list", keyring, saying=(digest, "revoked"))
        expect(0, "keys", "issue", keyring, "newcomer", "--role", "robot", "--out", log)
        expect(0, "keys", "list", keyring, saying=(digest, "revoked", "newcomer"))

    log = scratch / "release-0.2.0"
    expect(0, "log", "show", log, saying=TOLD)
    max(log.glob("*.leashlog")).unlink()  # Only the manifest knows of the last segment.
    expect(1, "log", "verify", log)
    return findings
