"""Writes the table of training_table.py as a LeRobot dataset, of format v3.0.

    python3 examples/lerobot_dataset.py TABLE_FOLDER OUT [--fps 10]

It needs pandas, pyarrow and Pillow. An episode is one task, through any takeover, and is split
where frames are missing. LeRobot wants an even rate, so each of its frames is the nearest kept
one. Only the main camera is written. See docs/replay.md.
"""
import argparse
import itertools
import json
import sys
from pathlib import Path
from typing import Any, Iterator

import numpy as np
import pandas as pd
from PIL import Image

TICKS_PER_S, LONGEST_GAP_S = 50, 0.5
IMAGE = "observation.images.main"
DATA = "data/chunk-{chunk_index:03d}/file-{file_index:03d}.parquet"
FILES_IN_CHUNK = 1000

Row = dict[str, Any]


def episodes_of(rows: list[Row], fps: int) -> Iterator[list[Row]]:
    def task_of(row: Row) -> object:
        return row["task_row"] if row["task_row"] is not None else (row["episode_index"],)

    for _, group in itertools.groupby(rows, task_of):
        task = list(group)
        times = np.array([row["tick"] for row in task]) / TICKS_PER_S
        gaps = np.flatnonzero(np.diff(times) > LONGEST_GAP_S) + 1
        for spell in np.split(np.arange(len(task)), gaps):
            even = np.arange(times[spell[0]], times[spell[-1]], 1 / fps)
            if len(even) > 1:
                yield [task[i] for i in np.interp(even, times[spell], spell).round().astype(int)]


def columns_of(episode: list[Row], fps: int) -> dict[str, Any]:
    def column(values: Any, dtype: str) -> Any:
        return np.array(list(values), dtype).reshape(len(episode), -1)

    columns = {"observation.state": column((row["state"] for row in episode), "float32"),
               "action": column((row["action"][0] for row in episode), "float32"),
               "on_plan": column((row["on_plan"][0] for row in episode), "bool"),
               "intervention": column((row["driver"] == "person" for row in episode), "bool"),
               "timestamp": column(np.arange(len(episode)) / fps, "float32"),
               "frame_index": column(range(len(episode)), "int64")}
    return {name: values for name, values in columns.items() if values.size}


def stats_of(values: Any) -> dict[str, Any]:
    values = values.astype(float)
    stats = {name: getattr(values, name)(0) for name in ("min", "max", "mean", "std")}
    stats |= {f"q{q:02}": np.percentile(values, q, axis=0) for q in (1, 10, 50, 90, 99)}
    return {name: value.tolist() for name, value in stats.items()} | {"count": [len(values)]}


def save(table: Any, file: Path, index: bool = False) -> None:
    file.parent.mkdir(parents=True, exist_ok=True)
    table.to_parquet(file, index=index)


def write(folder: Path, out: Path, fps: int) -> str:
    rows = list(map(json.loads, (folder / "table.jsonl").read_text().splitlines()))
    shapes = {(Image.open(folder / row["image"]).size, len(row["state"])) for row in rows}
    if len(shapes) > 1:
        raise ValueError(f"a dataset has one size of picture and of state, and not {shapes}")
    tasks: dict[str, int] = {}
    listed: list[Row] = []
    written, pixels, frames = [], [], 0
    for number, episode in enumerate(episodes_of(rows, fps)):
        first, count = episode[0], len(episode)
        columns = columns_of(episode, fps) | {
            "episode_index": np.full((count, 1), number),
            "index": np.arange(frames, frames + count)[:, None],
            "task_index": np.full((count, 1), tasks.setdefault(first["task"], len(tasks)))}
        table = pd.DataFrame({name: list(values) if values.shape[1] > 1 else values[:, 0]
                              for name, values in columns.items()})
        table[IMAGE] = [{"bytes": (folder / row["image"]).read_bytes(), "path": row["image"]}
                        for row in episode]
        chunk, file = divmod(number, FILES_IN_CHUNK)
        save(table, out / DATA.format(chunk_index=chunk, file_index=file))
        listed.append({"episode_index": number, "tasks": [first["task"]], "length": count,
                       "data/chunk_index": chunk, "data/file_index": file,
                       "dataset_from_index": frames, "dataset_to_index": frames + count,
                       "meta/episodes/chunk_index": 0, "meta/episodes/file_index": 0,
                       **{key: first[key] for key in ("site", "robot", "task_name", "outcome")}})
        written.append(columns)
        frames += count
        for row in episode[::count // 4 + 1]:
            sample = Image.open(folder / row["image"]).convert("RGB").resize((16, 16), 0)
            pixels.append(np.asarray(sample).reshape(-1, 3, 1, 1) / 255)
    if not listed:
        raise ValueError(f"no frames are within {LONGEST_GAP_S} s of each other; record some")

    whole = {name: np.concatenate([columns[name] for columns in written]) for name in written[0]}
    features = {name: {"dtype": values.dtype.name, "shape": values.shape[1:],
                       "names": ["v", "w"] if name == "action" else None}
                for name, values in whole.items()}
    (width, height), _ = shapes.pop()
    features[IMAGE] = {"dtype": "image", "shape": (height, width, 3),
                       "names": ["height", "width", "channels"]}
    whole[IMAGE] = np.concatenate(pixels)
    save(pd.DataFrame(listed), out / "meta/episodes/chunk-000/file-000.parquet")
    save(pd.DataFrame({"task_index": tasks.values()}, pd.Index(tasks, name="task")),
         out / "meta/tasks.parquet", index=True)
    (out / "meta/stats.json").write_text(json.dumps(
        {name: stats_of(values) for name, values in whole.items()}))
    (out / "meta/info.json").write_text(json.dumps({
        "codebase_version": "v3.0", "robot_type": "leash", "fps": fps, "features": features,
        "total_episodes": len(listed), "total_frames": frames, "total_tasks": len(tasks),
        "chunks_size": FILES_IN_CHUNK, "data_files_size_in_mb": 100, "video_files_size_in_mb": 200,
        "splits": {"train": f"0:{len(listed)}"}, "data_path": DATA, "video_path": None}, indent=2))
    return f"{out} has {len(listed)} episodes, and {frames} frames"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("table", type=Path, help="the folder that training_table.py wrote")
    parser.add_argument("out", type=Path, help="a new folder")
    parser.add_argument("--fps", type=int, default=10, choices=range(1, TICKS_PER_S + 1),
                        metavar="1-50", help="best that of the table's steps (10)")
    given = parser.parse_args()
    if given.out.exists() and any(given.out.iterdir()):
        parser.error(f"{given.out} is not empty; name a new folder")
    try:
        print(write(given.table, given.out, given.fps))
    except (OSError, ValueError) as error:
        print(f"{parser.prog}: {error}", file=sys.stderr)
        sys.exit(2)


if __name__ == "__main__":
    main()
