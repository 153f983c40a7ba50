"""Watches the segments on the robots' disks and in the archive, and judges what became of them."""

import contextlib
import math
import re
from collections import Counter
from pathlib import Path

from findings import Findings
from history_record import FLEET, ROBOTS, Record

BEHIND_S = 60
# What a folder has of each segment: the length of each *text* that one of its files begins. Bytes
# that continue no text seen so far, at either end, begin a new one.
Stock = dict[str, int]


class Shelves:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.texts: dict[str, list[bytes]] = {}

    def look(self) -> dict[str, dict[str, Stock]]:
        """The robots are read first, so the archive is seen to have what they deleted."""
        return dict(
            robots={each: self._stock(self.folder / each / "log") for each in FLEET},
            archive={each: self._stock(self.folder / "archive/logs" / ROBOTS[each].site
                                       / ROBOTS[each].name) for each in FLEET})

    def _stock(self, folder: Path) -> Stock:
        stock: Stock = {}
        for _ in range(2):  # A file may be renamed under one pass.
            with contextlib.suppress(FileNotFoundError):
                for path in folder.glob("*.leashlog"):
                    # Zeros at the end are reserved space.
                    if content := path.read_bytes().rstrip(b"\0"):
                        text = self._text(re.split(r"[~.]", path.name)[0], content)
                        stock[text] = max(stock.get(text, 0), len(content))
        return stock

    def _text(self, segment: str, content: bytes) -> str:
        texts = self.texts.setdefault(segment, [])
        for index, text in enumerate(texts):
            if text.startswith(content) or content.startswith(text):
                texts[index] = max(text, content, key=len)
                return f"{segment}/{index}"
        texts.append(content)
        return f"{segment}/{len(texts) - 1}"


def disk_lost(record: Record, machine: str, began: float = 0, ended: float = math.inf) -> float:
    """When the machine last came back with an old or empty disk, or 0."""
    return float(max((fault["ended"] for fault in record.faults(began, ended)
                      if fault["victims"] == [machine] and "disk" in fault["how"]), default=0))


def _lacks(stock: Stock, wanted: Stock) -> list[str]:
    return [f"{text}: {stock.get(text, 0)} of {size} bytes" for text, size in wanted.items()
            if stock.get(text, 0) < size]


def judge_archive(record: Record, findings: Findings) -> Counter[str]:
    looks, seen = record.of("stock"), Counter[str]()
    for machine in FLEET:
        def expect(rule: str, at: float, lacking: list[str]) -> None:
            if lacking:
                findings.add(f"archive: {rule}", f"{machine} at {at:.1f} s: {lacking}")

        for last, look in zip(looks, looks[1:]):
            at, kept = look["ended"], look["archive"][machine]
            if not disk_lost(record, "archive", last["began"], at):
                expect("it lost or replaced bytes", at, _lacks(kept, last["archive"][machine]))
            if not disk_lost(record, machine, last["began"], at):
                expect("a robot lost or replaced bytes", at,
                       _lacks(look["robots"][machine], last["robots"][machine]))
            due = [each for each in looks if each["ended"] < look["began"] - BEHIND_S]
            if due and not {machine, "archive"} & record.struck(due[-1]["began"], at):
                seen["minutes_checked"] += 1
                written = due[-1]["robots"][machine]
                newest = dict(sorted(written.items())[-1:])
                expect("it is over a minute behind", at,
                       _lacks(kept, newest if disk_lost(record, "archive") else written))
        expect("it lacks records after a clean exit", record.ended,
               _lacks(looks[-1]["archive"][machine], looks[-1]["robots"][machine]))
    for verdict in record.of("verify"):
        if verdict["status"] not in (0, 3 * bool(disk_lost(record, verdict["machine"]))):
            findings.add("archive: a log does not verify", str(verdict))
    return seen
