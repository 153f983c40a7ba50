"""Links a test in build/ again, with some of its sources compiled another way."""
import json
import os
import re
import shlex
import subprocess
from collections.abc import Sequence
from functools import cache
from pathlib import Path
from typing import NamedTuple

BUILD = Path("build").resolve()
JOBS = int(os.environ.get("JOBS", len(os.sched_getaffinity(0))))


def scratch(name: str) -> Path:
    """An empty folder."""
    folder = Path("build-checks", name).resolve()
    subprocess.run(["rm", "-rf", folder], check=True)
    folder.mkdir(parents=True)
    return folder


class Unit(NamedTuple):
    """What one run of the compiler makes, of one source or several."""
    compiler: list[str]
    out: str


@cache
def units() -> dict[Path, Unit]:
    """For each source that the build compiles."""
    found = {}
    for entry in json.loads((BUILD / "compile_commands.json").read_text()):
        words, file = shlex.split(entry["command"]), Path(entry["file"])
        end = words.index("-o")
        joined = file.parent.name == "Unity"
        for source in re.findall(r'#include "(.+)"', file.read_text()) if joined else [file]:
            found[Path(source)] = Unit(words[:end], words[end + 1])
    return found


@cache
def _linker(test: str) -> list[str]:
    commands = subprocess.check_output(["ninja", "-C", BUILD, "-t", "commands", test], text=True)
    return shlex.split(commands.splitlines()[-1].split("&&")[1])


def compile_like(source: Path, text: Path, out: Path, flags: Sequence[str]) -> bool:
    """Compiles `text` as the build compiles `source`, unoptimised. False if it does not compile."""
    command = [*units()[source.resolve()].compiler, "-O0", "-g0", "-w", *flags,
               "-c", str(text), "-o", str(out)]
    return subprocess.run(command, cwd=BUILD, capture_output=True).returncode == 0


def link(test: str, objects: Sequence[Path], out: Path, flags: Sequence[str] = ()) -> None:
    """Each of the objects takes the place of the one with its name."""
    replaced = tuple(f"/{path.stem}.cpp.o" for path in objects)
    program, *rest = (word for word in _linker(test) if not word.endswith(replaced))
    rest[rest.index("-o") + 1] = str(out)
    subprocess.run([program, *flags, *map(str, objects), *rest], cwd=BUILD, check=True)
