#!/usr/bin/env python3
"""Writes the journal's two indexes from each note's title, area and status."""
import itertools
import re
import sys
from pathlib import Path
from typing import NamedTuple

JOURNAL = Path(__file__).resolve().parents[1] / "journal"
HEAD = re.compile(r"# (.+)\n\nArea: ([a-z ]+)\. Status: (.+?)\.?\n")
FOOT = ("\n`tools/journal-index.py` writes this page. Under its title, each note has a line such "
        "as\n`Area: guard. Status: current.`\n")
INTRODUCTIONS = {
    JOURNAL: """# The journal

Each note records one design decision: the problem, every option that was tried, and why one was
chosen. Its figures and file names are those of its day. [The manual](../README.md#documentation)
describes today's product. [bugs](bugs/README.md) has a note for each kind of bug, and
[paths](paths) has the code of designs that lost.
""",
    JOURNAL / "bugs": """# Bugs

Each note gives one kind of bug: how it showed, its cause, its fix and its test.
[Known issues](../../docs/known-issues.md) says what to do about those that are open.
""",
}


class Note(NamedTuple):
    area: str
    is_past: bool
    title: str
    name: str
    status: str


def read(path: Path) -> Note:
    head = HEAD.match(path.read_text())
    if not head:
        sys.exit(f"{path}: its title needs a line under it like `Area: guard. Status: current.`")
    title, area, status = head.groups()
    return Note(area, not status.startswith(("current", "open")), title, path.name, status)


def index_of(folder: Path) -> str:
    notes = sorted(read(path) for path in folder.glob("*.md") if path.name != "README.md")
    text = INTRODUCTIONS[folder]
    for area, group in itertools.groupby(notes, lambda note: note.area):
        text += f"\n## {area.capitalize()}\n\n| note | status |\n| --- | --- |\n"
        text += "".join(f"| [{note.title}]({note.name}) | {note.status} |\n" for note in group)
    return text + FOOT


def main() -> None:
    if sys.argv[1:] not in ([], ["--check"]):
        sys.exit("Usage: journal-index.py [--check]")
    for folder in INTRODUCTIONS:
        page, text = folder / "README.md", index_of(folder)
        if not sys.argv[1:]:
            page.write_text(text)
        elif page.read_text() != text:
            sys.exit(f"{page} is out of date. Run tools/journal-index.py.")


if __name__ == "__main__":
    main()
