"""A model that is replayed on its own log gives the same plans, and another model does not."""
import csv
import time
import zlib

import numpy as np
import pytest

from rig import NUMBERED, ROOT, SMALL, Kserve, steady, wait_for

CAMERAS = """
import numpy as np
def camera(captured):
    main, wrist = np.random.randint(0, 256, (2, 48, 64, 3), np.uint8)
    robot.add_view("wrist", captured, wrist, format="rgb8")
    robot.add_frame(captured, main, [x, y, yaw, v, w], format="rgb8")
def started():
    robot.set_task("go", jpeg)
"""
EVERY_INPUT = """
image = { width = 16, height = 16, frames = 2 }
views = [{ camera = "wrist", name = "wrist", width = 16, height = 16 }]
goal = { name = "goal", width = 16, height = 16 }
seed.name = "seed"
committed.name = "committed"
delay.name = "delay"
limits.name = "limits"
"""


def fussy(scale, waypoints):
    """Any bit of any input changes all its steps. Some are a little too fast."""
    def policy(inputs):
        given = b"".join(np.asarray(inputs[name]).tobytes() for name in sorted(inputs))
        steps = np.random.default_rng(zlib.crc32(given)).uniform([0.7, -0.2], [1.02, 0.2], (20, 2))
        time.sleep(0.03)
        return {"actions": np.float32(scale * (steps.cumsum(0) / 10 if waypoints else steps))}
    return policy


def replay(site, url, model, *logs):
    done = site.leash("server", site.server_config("trial", url, model), "--replay", *logs,
                      "--csv", "replay.csv")
    return done, list(csv.DictReader((site.folder / "replay.csv").open()))


@pytest.mark.parametrize("kind", ["velocities", "waypoints"])
def test_a_model_equals_its_own_log_and_another_stands_out(site, kind):
    model = EVERY_INPUT + f'output.kind = "{kind}"\noutput.step_ms = 100\n'
    own, slower, wild = (Kserve(fussy(scale, kind == "waypoints"), version=str(scale))
                         for scale in (1, 0.5, 9))
    site.server(own.url, model, slots=2)
    robot = site.robot("", CAMERAS, top='cameras = ["wrist"]\npast_frames = 1', log="keep_days = 1")
    robot.drives(2.5).exit()

    done, rows = replay(site, own.url, model, robot.log)
    assert done.returncode == 0, done.stderr
    assert {row["frame"] for row in rows} >= {row["frame"] for row in robot.logged()}
    assert {(row["v_differs_by"], row["w_differs_by"]) for row in rows} == {("0.000000",) * 2}
    assert done.stdout.count("0.000000 at most") == 2
    assert replay(site, own.url, model, robot.log, robot.log)[1] == rows
    (site.folder / "archive/leeds").mkdir(parents=True)
    (site.folder / "archive/leeds/tug").symlink_to(robot.log)

    done, rows = replay(site, slower.url, model, "archive")
    assert "from model nav/0.5, and had one from model nav/1" in done.stdout
    assert min(float(row["v_differs_by"]) for row in rows) > 0.3

    done, rows = replay(site, wild.url, model, robot.log)
    assert done.returncode == 2 and "got a plan; the first was frame" in done.stderr
    assert all(row["failure"] for row in rows)


@pytest.mark.spoils_logs
def test_a_replay_names_the_damage_that_cost_it_frames(site):
    model = Kserve(fussy(1, False))
    site.server(model.url, slots=2)
    robot = site.robot(log="keep_days = 1")
    robot.drives(2).exit()
    _, whole = replay(site, model.url, SMALL, robot.log)
    [segment] = robot.log.glob("*.leashlog")
    with segment.open("r+b") as file:
        third = file.seek(segment.stat().st_size // 3)
        file.write(b"?" * third)
    done, rows = replay(site, model.url, SMALL, robot.log)
    assert 0 < len(rows) < len(whole)
    assert done.returncode == 1 and "skipped  damage" in done.stdout


def test_a_model_that_never_says_done_stands_out(site):
    def model(goal_m):
        def policy(inputs):
            time.sleep(0.05)
            return {"actions": steady(0.5),
                    "done": [float(inputs["observation/state"].ravel()[0] > goal_m)]}
        return Kserve(policy).url

    site.server(model(0.5), SMALL + NUMBERED, slots=2)
    robot = site.robot(log="keep_days = 1")
    assert wait_for(lambda: any(end[2] == "DONE" for end in robot.events("end")), 30)
    robot.exit()
    done, rows = replay(site, model(99), SMALL + NUMBERED, robot.log)
    assert done.returncode == 0 and "done     differs for 1\n" in done.stdout
    assert [row["done"] for row in rows if row["logged_done"] == "1"] == ["0"]


def test_frames_of_the_last_release_are_exported_but_not_replayed(site):
    log = next((ROOT / "tests/release-0.4.0").rglob("*.leashimg")).parent
    done, _ = replay(site, Kserve(fussy(1, False)).url, SMALL, log)
    assert done.returncode == 2 and "without their state" in done.stderr
    assert site.leash("log", "export", log, "--frames", "frames").returncode == 0
    assert list((site.folder / "frames").glob("*.jpg"))
