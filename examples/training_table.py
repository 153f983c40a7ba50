"""Turns robots' logs into a table for training: a row for each kept frame, with what came next.

    python3 examples/training_table.py OUT LOG_FOLDER... [--steps 20] [--step-ms 100] [--from T]

OUT gets the frames' JPEGs and table.jsonl, which pandas, pyarrow and Hugging Face's `datasets` read
as it is. An episode is one driver's spell on a task. A row's `action` is the [v, w] that the motors
were given at each step after the capture, and `plan` is what the driver asked for, if asked. A
frame is left out unless the log confirms all its steps. See docs/replay.md.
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
    person: str
    model_version: str


Commands = dict[tuple[str, int], Command]  # By boot and tick, which no wall clock's step disturbs.
Tasks = dict[tuple[str, int], dict[str, Any]]  # By boot and instruction.
UNLISTED = {"task_row": None, "task_name": "", "outcome": "unknown"}


def read_csv(path: Path) -> Iterator[dict[str, str]]:
    with path.open(newline="", encoding="utf-8", errors="replace") as file:
        yield from csv.DictReader(file)


def text_of(cell: str) -> str:
    """Without the apostrophe that keeps a spreadsheet from running it."""
    return sys.intern(cell[1:] if cell[:1] == "'" and cell[1:2] in tuple("=+-@\t\r") else cell)


def read_commands(path: Path) -> Commands:
    return {(row["boot"], int(row["tick"])):
            Command((float(row["v"]), float(row["w"])), row["source"] == "plan",
                    text_of(row["person"]), text_of(row["model_version"]))
            for row in read_csv(path) if row["confirmed"] == "1"}


def read_tasks(path: Path) -> Tasks:
    return {(row["boot"], instruction): {"task_row": index, "task_name": text_of(row["name"]),
                                         "outcome": row["outcome"]}
            for index, row in enumerate(read_csv(path))
            for instruction in json.loads(row["instruction_ids"])}


def driver_of(planned: list[Command]) -> dict[str, str]:
    """One instruction's plans are all a person's, or all models'."""
    if not planned:
        return {"driver": "nobody", "person": "", "model_version": ""}
    return {"driver": "person" if planned[0].person else "model", "person": planned[0].person,
            "model_version": planned[0].model_version}


def read_episodes(path: Path) -> list[list[dict[str, Any]]]:
    episodes = defaultdict(list)
    with path.open(encoding="utf-8") as lines:
        for frame in sorted(map(json.loads, lines), key=itemgetter("robot")):
            if frame["instruction"] and frame["tick"] is not None:
                episodes[frame["boot"], frame["instruction_id"]].append(frame)
    return [sorted(frames, key=itemgetter("frame")) for frames in episodes.values()]


def make_rows(frames: Path, commands: Commands, tasks: Tasks, steps: int,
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
            on_plan = [command.on_plan and first <= tick <= last for tick, command in after]
            yield {
                "episode_index": episode_index, "frame_index": frame_index,
                "timestamp": (frame["tick"] - episode[0]["tick"]) * TICK_MS / 1000,
                "robot": frame["robot"], "task": frame["instruction"], "image": frame["image"],
                "views": frame["views"], "goal": frame["goal"], "state": frame["state"],
                "action": [command.speeds for _, command in after],
                "on_plan": on_plan, "plan": frame["plan"], "site": frame["site"],
                "boot": frame["boot"], "tick": frame["tick"],
                **tasks.get((frame["boot"], frame["instruction_id"]), UNLISTED),
                **driver_of([command for (_, command), own in zip(after, on_plan) if own])}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("out", type=Path, help="a new folder")
    parser.add_argument("logs", nargs="+")
    parser.add_argument("--steps", type=int, default=20)
    parser.add_argument("--step-ms", type=float, default=100)
    for flag in "--from", "--to":
        parser.add_argument(flag, dest="span", action="append", default=[], metavar="TIME",
                            type=f"{flag}={{}}".format, help="as for `leash log export`")
    parser.add_argument("--leash", default="leash", help="the program, such as build/leash")
    given = parser.parse_args()
    out = given.out
    # With 1 or 3, the export has said what the logs lack, and has written all the rest.
    if subprocess.call([given.leash, "log", "export", *given.logs, *given.span, "--frames", out,
                        "--csv", out / "commands.csv", "--tasks", out / "tasks.csv"]
                       ) not in (0, 1, 3):
        sys.exit(2)
    rows = make_rows(out / "frames.jsonl", read_commands(out / "commands.csv"),
                     read_tasks(out / "tasks.csv"), given.steps, given.step_ms)
    count = 0
    with (out / "table.jsonl").open("w") as table:
        for count, row in enumerate(rows, 1):
            print(json.dumps(row), file=table)
    print(f"{out / 'table.jsonl'} has {count} rows")


if __name__ == "__main__":
    main()
