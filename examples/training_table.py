"""Turns robots' logs into a table for training: a row for each kept frame, with what came next.

    python3 examples/training_table.py OUT LOG_FOLDER... [--steps 20] [--step-ms 100]

OUT gets the frames' JPEGs and table.jsonl, which pandas, pyarrow and Hugging Face's `datasets` read
as it is. An episode is one instruction. A row's `action` is the [v, w] that the motors were given
at each step after the capture, and `plan` is what the model asked for, if it was asked. A frame is
left out unless the log confirms all its steps. See docs/replay.md.
"""
import argparse
import bisect
import csv
import json
import subprocess
import sys
from collections import defaultdict
from datetime import datetime
from pathlib import Path
from typing import Any, Iterator, NamedTuple

TICK_S = 0.02


class Command(NamedTuple):
    time: float
    speeds: tuple[float, float]
    on_plan: bool


Commands = dict[str, list[Command]]  # By boot, in order of time.


def seconds(time: str) -> float:
    return datetime.fromisoformat(time.replace("Z", "+00:00")).timestamp()


def read_commands(path: Path) -> Commands:
    commands: Commands = defaultdict(list)
    with path.open(newline="", encoding="utf-8", errors="replace") as file:
        for row in csv.DictReader(file):
            if row["confirmed"] == "1" and row["time"]:
                commands[row["boot"]].append(Command(
                    seconds(row["time"]), (float(row["v"]), float(row["w"])),
                    row["source"] == "plan"))
    for of_boot in commands.values():
        of_boot[:] = sorted(set(of_boot))  # A robot's own folder and its archive may both be named.
    return commands


def command_at(commands: list[Command], time: float) -> Command | None:
    """None unless just one tick has that time. A clock that was set back gives two."""
    first, end = (bisect.bisect(commands, at, key=lambda command: command.time)
                  for at in (time - 1.5 * TICK_S, time))
    return commands[end - 1] if 1 <= end - first <= 2 else None


def make_rows(frames: Path, commands: Commands, steps: int,
              step_s: float) -> Iterator[dict[str, Any]]:
    episodes: dict[tuple[str, int], tuple[int, float]] = {}
    lengths: dict[int, int] = defaultdict(int)
    with frames.open(encoding="utf-8") as lines:
        once = {(frame["boot"], frame["frame"]): frame for frame in map(json.loads, lines)}
        for frame in sorted(once.values(), key=lambda frame: (frame["robot"], frame["time"])):
            time = seconds(frame["time"])
            after = [command for step in range(steps) if (
                command := command_at(commands[frame["boot"]], time + (step + 0.5) * step_s))]
            if not frame["instruction"] or len(after) < steps:
                continue
            episode, start = episodes.setdefault((frame["boot"], frame["instruction_id"]),
                                                 (len(episodes), time))
            yield {
                "episode_index": episode, "frame_index": lengths[episode],
                "timestamp": round(time - start, 3), "robot": frame["robot"],
                "task": frame["instruction"], "image": frame["image"], "views": frame["views"],
                "goal": frame["goal"], "state": frame["state"],
                "action": [command.speeds for command in after],
                "on_plan": [command.on_plan for command in after], "plan": frame["plan"]}
            lengths[episode] += 1


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("out", type=Path, help="a new folder")
    parser.add_argument("logs", nargs="+")
    parser.add_argument("--steps", type=int, default=20)
    parser.add_argument("--step-ms", type=float, default=100)
    parser.add_argument("--leash", default="leash", help="the program, such as build/leash")
    given = parser.parse_args()
    out = given.out
    # With 1 or 3, the export has said what the logs lack, and has written all the rest.
    if subprocess.call([given.leash, "log", "export", *given.logs, "--frames", out,
                        "--csv", out / "commands.csv"]) not in (0, 1, 3):
        sys.exit(2)
    rows = make_rows(out / "frames.jsonl", read_commands(out / "commands.csv"), given.steps,
                     given.step_ms / 1000)
    count = 0
    with (out / "table.jsonl").open("w") as table:
        for count, row in enumerate(rows, 1):
            print(json.dumps(row), file=table)
    print(f"{out / 'table.jsonl'} has {count} rows")


if __name__ == "__main__":
    main()
