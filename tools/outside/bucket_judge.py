#!/usr/bin/env python3
"""Judges the record that bucket.py left in a folder. Exits with 1 on a finding.

Example: tools/outside/bucket_judge.py out/outside/bucket/1
"""

import hashlib
import json
import math
import sys
from collections import Counter
from itertools import pairwise
from pathlib import Path

from estate_judge import lift_of, names, restraints_in
from estate_record import FLEET, OWN, ROBOTS, EstateRecord
from findings import Findings
from history_judge import judge_crashes, judge_wheels
from history_orders import Restraint, judge_restraints
from history_record import Event

ARCHIVED = [machine for machine in FLEET if ROBOTS[machine].site != OWN]
# No two of them choose one robot, and none chooses c3's.
RECORDERS = {"c1": [["--all"], ["--robots", "tray-*"]], "c2": [["--all"], ["--robots", "tray-1"]],
             "vendor": [["--site", "c10"], ["--robots", "c10/tray-2"]]}
WARNS_S, HEARD_S, GAP_S = 120, 10, 2
SURE_ROOM = 3e6  # A recording may pause once clips fill half of their 8 MB.


def digest(content: bytes) -> str:
    """Zeros at the end are reserved space."""
    return hashlib.sha256(content.rstrip(b"\0")).hexdigest()


class BucketRecord(EstateRecord):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.puts: dict[tuple[str, str], float] = {}  # When the store first had a robot's file.
        for at, checksum, key in self._lines("store.front", "put", 3):
            self.puts.setdefault(("-".join(key.split("/")[3:5]), checksum), self._time(at))
        # A halt keeps frames with no order, and its clip pushes out others, archived or not.
        self.halted = {each for each in ARCHIVED
                       if "] halted: " in (folder / f"{each}.txt").read_text()}
        # Each recorded frame's time and size, and whose it is by its state and its picture.
        self.frames: dict[str, list[tuple[float, int, set[int]]]] = {each: [] for each in ARCHIVED}
        for row in map(json.loads, (folder / "frames/frames.jsonl").read_text().splitlines()):
            picture = (folder / "frames" / row["image"]).read_bytes()
            self.frames[f"{row['site']}-{row['robot'].rpartition('/')[2]}"].append((
                row["state"][0], len(picture), {round(row["state"][1] * 100), int(picture[6:9])}))


def judge_store(record: BucketRecord, findings: Findings) -> Counter[str]:
    seen = Counter[str]()
    copies = {place: {("-".join(path.parts[-3:-1]), digest(path.read_bytes()))
                      for path in (record.folder / place).glob("*/*/*.leash[lc]*")}
              for place in ("archive-at-end", "archive/logs", "fetched")}
    for file in record.of("deleted", "left"):
        key, kind = (file["machine"], file["digest"]), Path(file["name"]).suffix[6:]
        if not file["bytes"] or kind == "clip" and file["machine"] in record.halted:
            continue
        seen[f"{kind}s_{file['kind']}"] += 1
        if file["kind"] == "deleted" and record.puts.get(key, math.inf) > file["began"]:
            findings.add(f"bucket: a robot deleted a {kind} that the store lacked", str(file))
        for place, held in copies.items():
            if key not in held:
                findings.add(f"bucket: {place} lacks a {kind}", str(file))
    if seen["logs_deleted"] < 10:
        findings.add("bucket: too few segments were deleted to judge that", str(seen))
    for read in record.of("read"):
        # A kill can leave a clip with a torn end.
        if read["status"] not in ((0, 3) if read["words"][0] in ("clips", "export") else (0,)):
            findings.add("bucket: the record does not read whole", str(read)[:1500])
    judge_warnings(record, findings)
    return seen


def judge_warnings(record: BucketRecord, findings: Findings) -> None:
    told = [(each["ended"], "bucket" in json.dumps(each["said"]["findings"]))
            for each in record.of("status") if "findings" in (each["said"] or {})]
    for fault in record.of("fault"):
        if fault["ended"] - fault["began"] > WARNS_S and fault["how"] != "denying" and not any(
                warns and fault["began"] < at < fault["began"] + WARNS_S for at, warns in told):
            findings.add("status: it did not warn of a failing store", str(fault))
    if told[-1][1]:
        findings.add("status: it still blames a store that is well", str(told[-1]))


def judge_recording(record: BucketRecord, machine: str, order: Event, holds: list[Restraint],
                    findings: Findings) -> Counter[str]:
    (lifting, lifted), name = lift_of(record, order), order["said"]["id"]
    frames = sorted(each[:2] for each in record.frames[machine]
                    if order["began"] - 1 < each[0] < lifted + HEARD_S)
    spent, budget = sum(size for _, size in frames), order["megabytes"] * 1e6
    case = f"{name} of {budget:.0f} bytes, from {order['began']:.1f} s: {machine} kept {spent}"
    if spent > budget:
        findings.add("recording: it passed its budget", case)
    is_spent = spent > 0.75 * budget  # The rest is each frame's other fields, and what kills lose.
    ended = [status["ended"] for status in record.of("status")
             for each in (status["said"] or {}).get("orders", []) if each["id"] == name
             and "ENDED" in each["words"] and each["obeying"] == sum(
                 names(order, one) for one in ARCHIVED)]
    if ended and (not is_spent or frames[-1][0] > ended[0]):
        findings.add("status: a recording that it called ended had not", f"{case}, at {ended[0]}")
    excused = [(each.asked - 1, each.lifted + 3) for each in holds if each.machine == machine]
    excused += [(each["began"] - 2, each["ended"] + HEARD_S) for each in record.of("fault")
                if machine in each["victims"]]
    times = [order["ended"] + 1, *(at for at, _ in frames), *[lifting] * (not is_spent)]
    owed_s = 0.0
    for began, until in pairwise(times if order["said"]["durable"] else []):
        if until > began and not any(one < until and began < two for one, two in excused) and sum(
                size for at, size, _ in record.frames[machine] if at < until) < SURE_ROOM:
            owed_s += until - began
            if until - began > GAP_S:
                findings.add("recording: it has a gap", f"{case}, none {began:.1f} to {until:.1f}")
    return Counter(recordings=1, spent=is_spent, called_ended=bool(ended), whole_s=round(owed_s))


def judge_recordings(record: BucketRecord, findings: Findings) -> Counter[str]:
    seen, holds = Counter[str](), [each for each in restraints_in(record) if each.verb == "hold"]
    for machine in {*ARCHIVED} - record.halted:
        orders = [each for each in record.of("record")
                  if (each["said"] or {}).get("id") and names(each, machine)]
        for order in orders:
            seen += judge_recording(record, machine, order, holds, findings)
        spans = [(each["began"] - 1, lift_of(record, each)[1] + HEARD_S) for each in orders]
        for at, _, whose in record.frames[machine]:
            seen["frames"] += 1
            if whose != {list(ROBOTS).index(machine)}:
                findings.add("recording: a frame is filed under another robot", f"{machine} {at}")
            if not any(began < at < ended for began, ended in spans):
                findings.add("recording: no order asked for a frame", f"{machine} at {at:.1f} s")
    if not seen["frames"]:
        findings.add("recording: there was none to judge", f"{record.halted} halted")
    return seen


def judge_bucket(record: BucketRecord) -> tuple[str, Findings]:
    findings = Findings()
    seen = judge_store(record, findings) + judge_recordings(record, findings)
    seen += judge_restraints(record, list(restraints_in(record)), findings)
    for machine in ARCHIVED:
        seen += judge_wheels(record, machine, findings)
    judge_crashes(record, findings)
    seen.update(halted=len(record.halted), faults=len(record.of("fault")))
    return "  ".join(f"{name} {count}" for name, count in seen.items()), findings


if __name__ == "__main__":
    summary, found = judge_bucket(BucketRecord(Path(sys.argv[1])))
    print(summary, *found.lines(), sep="\n")
    sys.exit(bool(found.counts))
