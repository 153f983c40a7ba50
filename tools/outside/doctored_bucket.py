"""Doctored cases for bucket_judge.py. Each spoils a copy of a sound record."""

import copy
from collections.abc import Callable

from bucket_judge import ARCHIVED, BucketRecord, judge_recordings, judge_store
from findings import Findings


def restate(kind: str, **facts: object) -> Callable[[BucketRecord], None]:
    def doctor(record: BucketRecord) -> None:
        record.events = [each | facts if each["kind"] == kind else each for each in record.events]
    return doctor


def delay_puts(record: BucketRecord) -> None:
    record.puts = {key: at + 1000 for key, at in record.puts.items()}


def lose_frames(record: BucketRecord) -> None:
    record.frames = {machine: frames[:1] for machine, frames in record.frames.items()}


def swap_frames(record: BucketRecord) -> None:
    record.frames = {one: record.frames[two] for one, two in zip(ARCHIVED, ARCHIVED[::-1])}


CASES: list[tuple[list[str], Callable[[BucketRecord], None]]] = [
    (["bucket: a robot deleted a log"], delay_puts),
    (["bucket: fetched lacks", "bucket: archive/logs lacks"], restate("left", digest="other")),
    (["bucket: the record does not read"], restate("read", status=1)),
    (["status: it did not warn"], restate("status", said=dict(findings=[]))),
    (["status: it still blames"], restate("status", said=dict(findings=["bucket"]))),
    (["recording: it passed"], restate("record", megabytes=0.1)),
    (["recording: it has a gap"], lose_frames),
    (["recording: a frame is filed", "recording: no order"], swap_frames)]


def check_doctored_bucket(sound: BucketRecord) -> Findings:
    missed = Findings()
    for rules, doctor in CASES:
        doctor(record := copy.copy(sound))
        judge_store(record, found := Findings())
        judge_recordings(record, found)
        for rule in rules:
            if not any(each.startswith(rule) for each in found.counts):
                missed.add("the judge missed a doctored bucket", rule)
    return missed
