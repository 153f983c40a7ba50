"""Runs the program under test, and watches the processes that it starts."""

import contextlib
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

PATIENCE_S = 60


class Leash:
    def __init__(self, path: Path) -> None:
        self.path = path

    def __call__(self, *words: str | Path, cwd: Path | None = None) -> tuple[int, str]:
        """The exit status, and all that it printed."""
        done = subprocess.run([self.path, *words], stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                              text=True, errors="replace", cwd=cwd, check=False)
        return done.returncode, done.stdout

    def must(self, *words: str | Path) -> str:
        status, output = self(*words)
        if status != 0:
            raise RuntimeError(f"leash {words[0]} exited with {status}: {output[-1000:]}")
        return output


@contextlib.contextmanager
def started(output: Path, *command: str | Path) -> Iterator["subprocess.Popen[bytes]"]:
    # Under nohup the program would inherit an ignored SIGHUP, and rightly go on ignoring it.
    with output.open("wb") as file, subprocess.Popen(
            ["env", "--default-signal=HUP", *command], stdout=file,
            stderr=subprocess.STDOUT) as process:
        try:
            yield process
        finally:
            process.kill()


def comes_true(condition: Callable[[], object]) -> bool:
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


def living() -> dict[int, tuple[str, str, int]]:
    """Each process's name, state and parent."""
    processes = {}
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError, ValueError):
            name, _, rest = (path / "stat").read_text().partition("(")[2].rpartition(")")
            state, parent = rest.split()[:2]
            if state != "Z":
                processes[int(path.name)] = (name, state, int(parent))
    return processes


def descendants(pid: int) -> dict[int, tuple[str, str, int]]:
    processes, family = living(), {pid}
    while more := {each for each, (_, _, parent) in processes.items() if parent in family} - family:
        family |= more
    return {each: processes[each] for each in family - {pid}}
