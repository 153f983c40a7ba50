"""Turns robots' logs into a table for training: a row for each kept frame, with what came next.

    python3 examples/training_table.py OUT LOG_FOLDER... [--steps 20] [--step-ms 100]

OUT gets the frames' JPEGs and table.jsonl, which pandas, pyarrow and Hugging Face's `datasets` read
as it is. An episode is one instruction. A row's `action` is the [v, w] that the motors were given
at each step after the capture, and `plan` is what the model asked for, if it was asked. A frame is
left out unless the log confirms all its steps. See docs/replay.md.
"""
import argparse
import csv
import json
import subprocess
import sys
from collections import defaultdict
from operator import itemgetter
from pathlib import Path
from typing import Any, Iterator, NamedTuple

TICK_MS = 20


class Command(NamedTuple):
    speeds: tuple[float, float]
    on_plan: bool


Commands = dict[tuple[str, int], Command]  # By boot and tick, which no wall clock's step disturbs.


def read_commands(path: Path) -> Commands:
    with path.open(newline="", encoding="utf-8", errors="replace") as file:
        return {(row["boot"], int(row["tick"])):
                Command((float(row["v"]), float(row["w"])), row["source"] == "plan")
                for row in csv.DictReader(file) if row["confirmed"] == "1"}


def read_episodes(path: Path) -> list[list[dict[str, Any]]]:
    episodes = defaultdict(list)
    with path.open(encoding="utf-8") as lines:
        for frame in sorted(map(json.loads, lines), key=itemgetter("robot")):
            if frame["instruction"] and frame["tick"] is not None:
                episodes[frame["boot"], frame["instruction_id"]].append(frame)
    return [sorted(frames, key=itemgetter("frame")) for frames in episodes.values()]


def make_rows(frames: Path, commands: Commands, steps: int,
              step_ms: float) -> Iterator[dict[str, Any]]:
    def ticks_of(frame: dict[str, Any]) -> list[int]:
        """The middle of each step, from the middle of the capture's tick."""
        return [frame["tick"] + int(0.5 + (step + 0.5) * step_ms / TICK_MS)
                for step in range(steps)]

    def is_confirmed(frame: dict[str, Any]) -> bool:
        return all((frame["boot"], tick) in commands for tick in ticks_of(frame))

    episodes = (list(filter(is_confirmed, episode)) for episode in read_episodes(frames))
    for episode_index, episode in enumerate(filter(None, episodes)):
        for frame_index, frame in enumerate(episode):
            after = [(tick, commands[frame["boot"], tick]) for tick in ticks_of(frame)]
            first, last = frame["instruction_ticks"] or (0, -1)
            yield {
                "episode_index": episode_index, "frame_index": frame_index,
                "timestamp": (frame["tick"] - episode[0]["tick"]) * TICK_MS / 1000,
                "robot": frame["robot"], "task": frame["instruction"], "image": frame["image"],
                "views": frame["views"], "goal": frame["goal"], "state": frame["state"],
                "action": [command.speeds for _, command in after],
                "on_plan": [command.on_plan and first <= tick <= last for tick, command in after],
                "plan": frame["plan"]}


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
                     given.step_ms)
    count = 0
    with (out / "table.jsonl").open("w") as table:
        for count, row in enumerate(rows, 1):
            print(json.dumps(row), file=table)
    print(f"{out / 'table.jsonl'} has {count} rows")


if __name__ == "__main__":
    main()
