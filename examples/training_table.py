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
import os
import subprocess
import sys
from collections import defaultdict
from datetime import datetime, timedelta
from operator import itemgetter
from pathlib import Path
from typing import Any, Iterator, NamedTuple

TICK_MS = 20
LONGEST_GAP = timedelta(minutes=5)  # Exporting the ticks between is quicker than another export.


class Command(NamedTuple):
    speeds: tuple[float, float]
    on_plan: bool
    person: str
    model_version: str


Commands = dict[tuple[str, int], Command]  # By boot and tick, which no wall clock's step disturbs.
Episode = list[dict[str, Any]]
Tasks = dict[tuple[str, int], dict[str, Any]]  # By boot and instruction.
UNLISTED = {"task_row": None, "task_name": "", "outcome": "unknown"}


def read_csv(path: Path) -> Iterator[dict[str, str]]:
    with path.open(newline="", encoding="utf-8", errors="replace") as file:
        yield from csv.DictReader(file)


def text_of(cell: str) -> str:
    """Without the apostrophe that keeps a spreadsheet from running it."""
    is_guarded = cell[:1] == "'" and cell.lstrip("'")[:1] in tuple("=+-@\t\r")
    return sys.intern(cell[1:] if is_guarded else cell)


def export(leash: str, *words: Any, quietly: bool = False) -> None:
    """With 1 or 3, the export has said what the logs lack, and has written all the rest."""
    done = subprocess.run([leash, "log", "export", *words], capture_output=quietly, text=True)
    if done.returncode not in (0, 1, 3):
        print(done.stderr or "", end="", file=sys.stderr)
        sys.exit(2)


def spans_of(episodes: list[Episode]) -> Iterator[tuple[str, datetime, datetime]]:
    """The stretches of each boot that have frames."""
    times = sorted((frame["boot"], datetime.fromisoformat(frame["time"][:-1]))
                   for episode in episodes for frame in episode)
    starts = [i for i, (boot, time) in enumerate(times)
              if i == 0 or boot != times[i - 1][0] or time - times[i - 1][1] > LONGEST_GAP]
    for start, end in zip(starts, [*starts[1:], len(times)]):
        yield *times[start], times[end - 1][1]


def read_commands(given: argparse.Namespace, episodes: list[Episode]) -> Commands:
    """Only those near frames, since a robot's day has four million."""
    folders = defaultdict(set)
    for log in given.logs:
        for folder, _, files in os.walk(log, followlinks=True):
            for segment in (file for file in files if file.endswith(".leashlog")):
                folders[segment[11:27]].add(folder)
    margin = timedelta(seconds=5, milliseconds=given.steps * given.step_ms)
    commands, file = {}, given.out / "commands.part"
    for boot, first, last in spans_of(episodes):
        export(given.leash, *folders[boot], "--from", f"{first - margin}Z",
               "--to", f"{last + margin}Z", "--csv", file, quietly=True)
        commands.update({(row["boot"], int(row["tick"])):
                         Command((float(row["v"]), float(row["w"])), row["source"] == "plan",
                                 text_of(row["person"]), text_of(row["model_version"]))
                         for row in read_csv(file) if row["confirmed"] == "1"})
        file.unlink()
    return commands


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


def read_episodes(path: Path) -> list[Episode]:
    episodes = defaultdict(list)
    with path.open(encoding="utf-8") as lines:
        for frame in sorted(map(json.loads, lines), key=itemgetter("robot")):
            if frame["instruction"] and frame["tick"] is not None:
                episodes[frame["boot"], frame["instruction_id"]].append(frame)
    return [sorted(frames, key=itemgetter("frame")) for frames in episodes.values()]


def make_rows(kept: list[Episode], commands: Commands, tasks: Tasks, steps: int,
              step_ms: float) -> Iterator[dict[str, Any]]:
    def ticks_of(frame: dict[str, Any]) -> list[int]:
        """The middle of each step, from the middle of the capture's tick."""
        return [frame["tick"] + int(0.5 + (step + 0.5) * step_ms / TICK_MS)
                for step in range(steps)]

    def is_confirmed(frame: dict[str, Any]) -> bool:
        return all((frame["boot"], tick) in commands for tick in ticks_of(frame))

    episodes = (list(filter(is_confirmed, episode)) for episode in kept)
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
    export(given.leash, *given.logs, *given.span, "--frames", out, "--tasks", out / "tasks.csv")
    episodes = read_episodes(out / "frames.jsonl")
    rows = make_rows(episodes, read_commands(given, episodes), read_tasks(out / "tasks.csv"),
                     given.steps, given.step_ms)
    count = 0
    with (out / "table.jsonl").open("w") as table:
        for count, row in enumerate(rows, 1):
            print(json.dumps(row), file=table)
    print(f"{out / 'table.jsonl'} has {count} rows")


if __name__ == "__main__":
    main()
