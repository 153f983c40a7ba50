"""Trains a small policy from pixels, serves it, and drives simulated robots through a real relay.

Each robot has a yard with three pillars, and is told to go to each in turn. A task is done if the
model ends it within 1.05 m of the right pillar. The figures come from the physics.

Example: ./dev example --ms 72 150 350 --seconds 60
"""
import argparse
import contextlib
import math
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np

import picture
import train
from yard import PILLARS

HERE = Path(__file__).resolve().parent
NEAR_M, JOLT_M_S2, START_WITHIN_S = 1.05, 3, 120


def lines_of(file: Path) -> list[str]:
    """Without a last line that is still being written."""
    return file.read_text().split("\n")[:-1] if file.exists() else []


class Run(contextlib.ExitStack):
    """Processes that end in the reverse of their order, and the folder of what they print."""

    def __init__(self, folder: Path) -> None:
        super().__init__()
        self.folder = folder
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        if (folder / "model.out").exists():  # So it is an earlier run's.
            shutil.rmtree(folder)
        folder.mkdir()

    def start(self, name: str, *command: object) -> None:
        out, err = (self.enter_context(open(self.folder / f"{name}.{stream}", "w"))
                    for stream in ("out", "err"))
        self.processes[name] = self.enter_context(subprocess.Popen(
            list(map(str, command)), stdout=out, stderr=err,
            env=os.environ | {"OMP_NUM_THREADS": "1"}))
        self.callback(self.processes[name].terminate)

    def while_well(self, seconds: float) -> Iterator[None]:
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            for name, process in self.processes.items():
                if process.poll() is not None:
                    raise SystemExit(f"{name} ended:\n{(self.folder / f'{name}.err').read_text()}")
            yield
            time.sleep(0.2)

    def first_line(self, file: str) -> str:
        for _ in self.while_well(START_WITHIN_S):
            if lines := lines_of(self.folder / file):
                return lines[0]
        raise SystemExit(f"nothing came in {self.folder / file}")


def drive(flags: argparse.Namespace, net: Path, folder: Path, ms: int) -> None:
    robots = [f"robot-{number + 1}" for number in range(flags.robots)]
    settings = {"server.slots": flags.slots, "server.model.image.width": train.WIDTH,
                "server.model.image.height": train.HEIGHT, "server.model.state.name": '""',
                "server.model.output.kind": '"velocities"',
                "server.model.output.step_ms": round(1000 * train.STEP_S),
                "server.model.instruction.warm_up": '"go to the red pillar"',
                "robot.limits.expire_after_ms": flags.expiry, "robot.pose_on_map": "true"}
    with Run(folder) as run:
        run.start("model", sys.executable, "-B", HERE / "serve.py", net, ms, flags.clip)
        run.start("sandbox", "leash", "sandbox", folder / "site", "--pretend", "--robots",
                  flags.robots, "--model", run.first_line("model.out"), "--address", flags.address,
                  *(f"--set={key}={value}" for key, value in settings.items()))
        print("Watch it live at", run.first_line("sandbox.out").split()[-1], file=sys.stderr)
        for name in robots:
            glass = ["env", "GLASS=1"] if flags.rescue and name == robots[0] else []
            run.start(name, *glass, sys.executable, "-B", HERE / "robot.py",
                      folder / f"site/{name}.toml", folder / f"{name}.track")
        key = folder / "site/operator.key"
        if flags.rescue == "script":
            run.start("rescue", sys.executable, "-B", HERE / "rescue.py", key, flags.address)
        elif flags.rescue:
            run.start("desk", "leash", "desk", "--key", key, "--relay", flags.address)
            print("Free robot-1 at", run.first_line("desk.out").split()[-1], file=sys.stderr)
        for name in robots:
            run.first_line(f"{name}.track")
        told = 0
        for _ in run.while_well(flags.seconds):
            for line in lines_of(folder / "rescue.out")[told:]:
                print(line, file=sys.stderr)
                told += 1
            if all(len(lines_of(folder / f"{name}.out")) >= flags.tasks for name in robots):
                break


def onsets(condition: Any) -> int:
    return int((np.diff(condition.astype(int)) == 1).sum())


def figures(folder: Path) -> dict[str, str]:
    done, astray, touches, jolts, metres, seconds = 0, 0, 0, 0, 0.0, 0.0
    tasks_s: list[float] = []
    for file in folder.glob("*.track"):
        times, x, y, speed, touching = np.loadtxt(lines_of(file), ndmin=2).T
        ends = [line.split() for line in lines_of(file.with_suffix(".out"))]
        tasks_s.extend(np.diff([float(ended) for ended, _ in ends]))
        for ended, colour in ends:
            at = [float(np.interp(float(ended), times, axis)) for axis in (x, y)]
            is_near = math.dist(at, PILLARS[colour][:2]) <= NEAR_M
            done, astray = done + is_near, astray + (not is_near)
        touches += onsets(touching)
        jolts += onsets(np.diff(speed) / np.diff(times) < -JOLT_M_S2)
        metres += np.hypot(np.diff(x), np.diff(y)).sum()
        seconds += times[-1] - times[0]
    return {"tasks done": f"{done}", "ended astray": f"{astray}", "touches": f"{touches}",
            "s a task": f"{np.median(tasks_s):.1f}" if tasks_s else "?",
            "mean m/s": f"{metres / seconds:.2f}",
            "jolts a metre": f"{jolts / max(metres, 0.01):.1f}"}


def positive(text: str) -> int:
    if int(text) < 1:
        raise ValueError
    return int(text)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    for flag, default, meaning in (
            ("--robots", 3, "how many drive"), ("--seconds", 30, "for each time of the model"),
            ("--tasks", math.inf, "end sooner, once each robot has ended this many"),
            ("--slots", 12, "calls that the model runs at once"),
            ("--expiry", 500, "the robots' expire_after_ms"),
            ("--updates", 3000, "how long it trains"), ("--seed", 1, "for training")):
        parser.add_argument(flag, type=positive, default=default, help=f"{meaning} ({default})")
    parser.add_argument("--ms", type=positive, nargs="+", default=[150],
                        help="the times that the model takes, with a run for each (150)")
    parser.add_argument("--clip", action="store_true", help="clip each plan to the robot's limits")
    parser.add_argument("--rescue", choices=("script", "by-hand"),
                        help="put glass in the first robot's way, and have it driven out so")
    parser.add_argument("--learn", type=Path, metavar="TABLE",
                        help="train anew, also on the rescues in this folder of training_table.py")
    parser.add_argument("--address", default="127.0.0.1:7300", help="the relay's")
    parser.add_argument("--out", type=Path, default="out/pillars", help="for the net and the runs")
    flags = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))

    flags.out.mkdir(parents=True, exist_ok=True)
    net = flags.out / f"net-{flags.updates}-{flags.seed}{'-retrained' if flags.learn else ''}.pt"
    if flags.learn or not net.exists():
        print(f"Training {net}", file=sys.stderr)
        train.train(net, flags.updates, flags.seed, flags.learn)
    for ms in flags.ms:
        drive(flags, net, folder := flags.out / f"{ms}ms", ms)
        picture.draw(np.loadtxt(lines_of(folder / "robot-1.track"), ndmin=2), folder / "path.png")
        print(f"{ms} ms:", ", ".join(f"{value} {name}" for name, value in figures(folder).items()),
              flush=True)
        print(f"The robots' logs, and a picture, are in {folder}", file=sys.stderr)


if __name__ == "__main__":
    try:
        main()
    except KeyboardInterrupt:
        sys.exit(130)
