#!/usr/bin/python3 -IS
"""Says briefly why each test failed, since CI keeps only the end of a long log.

Usage: tools/failures.py JUNIT_FILE...     They may be CTest's or pytest's.
"""
import re
import sys
from collections.abc import Iterator
from pathlib import Path
from xml.etree import ElementTree

ROOM, LEAST_ROOM, WIDTH = 3000, 200, 160  # Characters: for all tests, for one, and for a line.
SOURCE_LINES = re.compile(r"^(?:[>E] .*|\S+:\d+: \w*)$", re.M)
GOOGLE_TEST = re.compile(r"^.*(?:: Failure$|Sanitizer|runtime error: )(?:.*\n){1,6}|"
                         r"^(?:- P\d |CRASHED|The test's files).*", re.M)


def failures(file: Path) -> Iterator[tuple[str, str]]:
    """Each one's name, and the telling lines of its last trial."""
    try:
        cases = ElementTree.parse(file).iter("testcase")
    except (OSError, ElementTree.ParseError) as error:
        yield "its results", str(error)
        return
    for case in cases:
        name = case.get("name", "")
        if case.get("status") == "fail":
            said = re.split(r"^HOST STALLED.*\n", case.findtext("system-out", ""), flags=re.M)[-1]
            yield name, "\n".join(GOOGLE_TEST.findall(said) or said.splitlines()[-8:])
        elif reports := [*case.iter("failure"), *case.iter("error")]:
            said = "\n".join(str(one.text or one.get("message")) for one in reports)
            yield f"{case.get('classname')}.{name}", "\n".join(SOURCE_LINES.findall(said)) or said


def main() -> None:
    found = [(file, *one) for file in map(Path, sys.argv[1:]) for one in failures(file)]
    room = max(LEAST_ROOM, ROOM // max(1, len(found)))
    for number, (file, name, said) in enumerate(found):
        print(f"FAILED in {file.stem}: {name}")
        if number < ROOM // LEAST_ROOM:
            lines = (" ".join(line.split())[:WIDTH] for line in said.splitlines() if line.strip())
            print("\n".join(f"    {line}" for line in lines)[:room])


if __name__ == "__main__":
    main()
