"""The archive alone shows what happened, by the commands of docs/incidents.md."""
import csv
import json
import re
import shutil
import struct
import sys
import time
from collections import defaultdict
from datetime import datetime
from pathlib import Path

import pytest
from PIL import Image

from rig import LEASH, ROOT, Kserve, run, slow, steady, wait_for

# Two robots face each other, 3 m apart. A picture's grey and the state both count the frames.
FACING = """
import numpy as np
frames = 0
def camera(captured):
    global frames
    frames += 1
    pose = [x, 0, 0] if number == 1 else [3 - x, 0, math.pi]
    robot.add_frame(captured, np.full((120, 160), frames % 256, np.uint8), [*pose, v, w, frames],
                    format="mono8")
"""


def seconds(text):
    return datetime.fromisoformat(text).timestamp()


def clips(site, *folders):
    return site.leash("log", "clips", *folders).stdout


def frames_in(folder):
    return list(map(json.loads, (folder / "frames.jsonl").read_text().splitlines()))


@pytest.fixture
def archive(site):
    site.server(Kserve(slow(0.05, steady(0.5))).url, slots=4)
    for name in "robot-1", "robot-2":
        site.issue(name, "robot")
    return site.archive()


@pytest.fixture(scope="module")
def rosbags():
    if not shutil.which("micromamba"):
        pytest.skip("this needs micromamba on the PATH")
    run(ROOT / "tools/conda-env", ROOT / "build-checks/rosbags", "rosbags=0.11.0")
    return ROOT / "build-checks/rosbags/bin"


def test_a_collision_of_two_robots_is_reconstructed_from_the_archive(rosbags, site, archive):
    log = archive.line + "\narchive_kb_s = 5000"
    one, two = robots = [site.robot("", FACING, log=log) for _ in range(2)]
    for robot in robots:
        assert wait_for(lambda: robot.do("frames") > 5, 20)
    for robot in robots:
        robot.do("robot.set_task('go to aisle 7')")
    assert wait_for(lambda: min(one.metres(), two.metres()) > 1.2, 30)
    hit = time.time()
    one.do("robot.set_local_stop(True)")
    two.do("robot.set_hold(True); robot.mark('a bump, \"hard\"')")
    for robot in robots:
        assert wait_for(lambda: re.search(r"ms apart\n$", clips(site, robot.log)), 30)
    ends = {"robot_1": one.do("x"), "robot_2": 3 - two.do("x")}
    for robot in robots:
        robot.exit()

    logs = sorted(archive.folder.iterdir())
    listed = clips(site, *logs)
    assert re.search(r"(?s)robot-1: .*halted: .*local stop.*robot-2: .*marked: a bump", listed)
    marked = re.search(r"  (.*)  marked", listed)[1]
    before = datetime.fromtimestamp(seconds(marked.replace(" +", "+")) - 1).isoformat()
    told = site.leash("log", "at", logs[1], before).stdout
    assert re.search(r"odometry +\d.*\n +pose +x .*yaw 3.142.*\n +marked .*a bump", told), told
    exported = site.leash("log", "export", *logs, "--rosbag", "hit.mcap", "--track", "track.csv",
                          "--frames", "frames", "--csv", "ticks.csv")
    assert exported.returncode == 0, exported.stderr

    frames = frames_in(site.folder / "frames")
    track = list(csv.DictReader((site.folder / "track.csv").open()))
    bag = defaultdict(list)
    read = run(rosbags / "python", Path(__file__).parent / "read_bag.py", site.folder / "hit.mcap")
    for topic, _, message in map(json.loads, read.splitlines()):
        bag[topic].append(message)
    for robot, (name, end) in zip(robots, ends.items()):
        own = [frame for frame in frames if frame["robot"] == robot.name]
        counts = [round(frame["state"][5]) for frame in own]
        assert counts == list(range(counts[0], counts[-1] + 1)), "the camera's every frame"
        assert seconds(own[0]["time"]) < hit - 2 and seconds(own[-1]["time"]) > hit + 9
        assert {bool(frame["plan"]) for frame in own} == {True, False}
        for frame, count in zip(own, counts):
            grey = Image.open(site.folder / "frames" / frame["image"]).getpixel((9, 9))[1]
            assert abs(grey - count % 256) <= 1

        rows = [row for row in track if row["robot"] == robot.name]
        places = [float(row["x"]) for row in rows if row["x"]]
        speeds = [float(row["v"]) for row in rows if row["v"]]
        assert places[-1] == pytest.approx(end, abs=0.011) and len(places) > 8
        assert max(speeds) == pytest.approx(0.5) and speeds[-1] <= 0.02

        assert len(bag[f"/{name}/image/compressed"]) == len(bag[f"/{name}/state"]) == len(own)
        assert [m["pose"]["position"]["x"] for m in bag[f"/{name}/pose"]] == pytest.approx(places)
        measured = [m["twist"]["linear"]["x"] for m in bag[f"/{name}/odometry"]]
        assert measured == pytest.approx(speeds)
        commanded = sum(m["twist"]["linear"]["x"] for m in bag[f"/{name}/command"]) * 0.02
        assert commanded == pytest.approx(robot.metres(), abs=0.3)
        assert json.loads(bag[f"/{name}/plan"][-1]["data"])["model_version"] == "nav/1"
    assert bag["/robot_2/pose"][0]["pose"]["orientation"]["z"] == pytest.approx(1)
    assert {m["transforms"][0]["child_frame_id"] for m in bag["/tf"]} == {
        "robot_1/base_link", "robot_2/base_link"}
    assert any("a bump" in m["data"] for m in bag["/robot_2/events"])
    run(rosbags / "rosbags-convert", "--src", "hit.mcap", "--dst", "converted", cwd=site.folder)


def test_the_archive_lists_a_clip_as_its_robot_does_though_the_kill_came_early(site, archive):
    robot = site.robot(setup=FACING, log=archive.line).drives()
    robot.do("robot.mark('before the kill')")
    assert wait_for(lambda: "frames from" in clips(site, robot.log), 20)
    robot.kill()
    robot.start(setup=FACING)
    assert wait_for(lambda: "before the kill" in clips(site, archive.log_of(robot)), 40)
    assert clips(site, archive.log_of(robot)) in clips(site, robot.log)
    assert "cut short" in clips(site, archive.log_of(robot))


def test_a_killed_robots_clip_reaches_the_archive_at_its_next_start(site, archive):
    robot = site.robot(setup=FACING, log=archive.line).drives()
    robot.do("robot.mark('before the kill')")
    assert wait_for(lambda: re.search("(?s)the kill.*frames from", clips(site, robot.log)), 20)
    assert wait_for(lambda: "the kill" in site.leash("log", "show", robot.log).stdout, 20)
    robot.kill()
    robot.start(setup=FACING)
    assert wait_for(lambda: "before the kill" in clips(site, archive.log_of(robot)), 40)
    archived, cut, _ = clips(site, archive.log_of(robot)).partition("cut short")
    assert cut and archived in clips(site, robot.log)

    clip = min(archive.log_of(robot).glob("*.leashclip"))
    assert clip.read_bytes() == next(robot.log.rglob(clip.name)).read_bytes()
    clip.write_bytes(clip.read_bytes()[:300] + bytes(9) + clip.read_bytes()[309:])
    damaged = site.leash("log", "export", archive.log_of(robot), "--frames", "frames")
    assert damaged.returncode == 1 and clip.name in damaged.stderr
    assert frames_in(site.folder / "frames")

    (early := archive.folder / "robot-9").mkdir()
    (early / "clip.part").write_bytes(bytes(5000))
    for clip in archive.log_of(robot).glob("*.leashclip"):
        clip.rename(early / clip.name)
    both = archive.log_of(robot), early
    assert re.search(r"(?s)robot-1: no clip here of.*before the kill.*robot-1: 0.*robot-9: 5 kB",
                     clips(site, *both, "--from", "2020-01-01 00:00"))
    assert site.leash("log", "verify", *both).returncode != 2
    assert site.leash("log", "export", *both, "--track", "track.csv").returncode != 2


def test_a_folder_that_holds_only_a_clip_is_read(site):
    robot = site.robot("", FACING, log="keep_days = 1")
    robot.do("robot.mark('early')")
    assert wait_for(lambda: re.search("(?s)early.*frames from", clips(site, robot.log)), 30)
    robot.exit()
    (alone := site.folder / "alone").mkdir()
    assert site.leash("log", "clips", alone).returncode == 2
    (alone / "clip.part").write_bytes(bytes(5000))
    assert "5 kB" in clips(site, alone)
    for clip in robot.log.glob("*.leashclip"):
        clip.rename(alone / clip.name)
    assert "marked: early" in clips(site, alone)
    assert site.leash("log", "export", alone, "--frames", "frames").returncode == 0
    assert frames_in(site.folder / "frames")
    assert "only clips" in site.leash("log", "show", alone).stdout
    told = site.leash("log", "at", alone, "12:00")
    assert told.returncode == 3 and "1970" not in told.stdout


def test_the_briefest_press_of_a_parked_robots_stop_keeps_a_clip_and_a_hold_none(site, archive):
    robot = site.robot("", FACING, log="keep_days = 1")
    assert wait_for(lambda: robot.do("frames") > 15, 20)
    robot.do("robot.set_hold(True); time.sleep(0.3)")
    robot.do("robot.set_local_stop(True); robot.set_local_stop(False)")
    assert wait_for(lambda: "local stop" in clips(site, robot.log), 20)
    assert not re.search("hold|held", clips(site, robot.log))


def test_a_press_is_logged_and_filmed_under_a_fault_from_before_the_start(site):
    (site.folder / "robot-1.log").mkdir()
    (site.folder / "robot-1.log/base_overran").touch()
    robot = site.robot("", FACING, log="keep_days = 1")
    assert wait_for(lambda: robot.do("frames") > 15, 20)
    assert robot.do("robot.halt().code") == "base_overran"
    robot.do("robot.set_local_stop(True); robot.set_local_stop(False)")
    assert wait_for(lambda: "local stop" in site.leash("log", "show", robot.log).stdout, 20)
    assert wait_for(lambda: "local stop" in clips(site, robot.log), 20)
    assert "faster" not in clips(site, robot.log)


def test_a_robot_that_keeps_no_images_keeps_no_clips(site, archive):
    robot = site.robot().drives()
    robot.do("robot.mark('private')")
    robot.exit()
    assert 'marked: "private"' in site.leash("log", "show", robot.log).stdout
    assert not list(robot.log.glob("*.leashclip"))


def test_the_example_makes_a_table_for_training(site, archive):
    robot = site.robot("first", FACING, log="keep_days = 1").drives(0.8)
    robot.do("robot.set_task('=second, \"é\"', name=\"'=a\")")
    robot.drives(0.8).do("robot.mark()")
    robot.exit()
    run(sys.executable, ROOT / "examples/training_table.py", "set", robot.log, "--steps", 5,
        "--leash", LEASH, cwd=site.folder)
    rows = list(map(json.loads, (site.folder / "set/table.jsonl").open()))
    assert {(row["episode_index"], row["task"]) for row in rows} == {
        (0, "first"), (1, '=second, "é"')}
    assert {row["task_name"] for row in rows if row["episode_index"] == 1} == {"'=a"}
    assert all((site.folder / "set" / row["image"]).exists() for row in rows)
    # The state's speed is the last command before the capture, and the brake is 4 m/s^2.
    steps = sorted(abs(row["action"][0][0] - row["state"][3]) for row in rows)
    assert len(rows) > 20 and steps[len(rows) * 3 // 4] <= 0.3
    assert max(row["action"][4][0] for row in rows) == 0.5
    run(sys.executable, ROOT / "examples/training_table.py", "twice", robot.log, robot.log,
        "--steps", 5, "--leash", LEASH, cwd=site.folder)
    assert list(map(json.loads, (site.folder / "twice/table.jsonl").open())) == rows


def test_training_rows_have_their_own_tasks_commands_though_the_clock_steps(site):
    def policy(inputs):
        time.sleep(0.05)
        return {"actions": steady(0.4, turn.get(inputs["prompt"][0].decode(), 0))}

    def changes_task_within_a_row():
        """By the wheels' own record. A lost tick leaves no frame with all ten steps confirmed."""
        captured = robot.events("answer")[-1][3]
        robot.do("robot.set_task('right')")
        ticks = robot.drives(1).ticks(captured - 0.04, captured + 1.1)
        times = [captured - 0.04, *(tick[0] for tick in ticks), captured + 1.1]
        return (max(after - before for before, after in zip(times, times[1:])) < 0.03
                and any(w < 0 for at, _, w, *_ in ticks if at < captured + 0.85))

    turn = {"left": 0.5, "right": -0.5}
    run("gcc", "-shared", "-fPIC", ROOT / "tests/real/rig/stepped_clock.c", "-o", "stepped.so",
        cwd=site.folder)
    (site.folder / "step").write_bytes(bytes(8))
    site.server(Kserve(policy).url, slots=2)
    robot = site.robot("left", prefix=["env", "LD_PRELOAD=./stepped.so", "STEP_FILE=step"],
                       log="keep_days = 1").drives(1)
    for steps in range(1, 9):
        with (site.folder / "step").open("r+b") as step:
            step.write(struct.pack("q", -2 * 10**9 * steps))
        if changes_task_within_a_row():
            break
        robot.do("robot.set_task('left')")
        robot.drives(1)
    robot.exit()
    run(sys.executable, ROOT / "examples/training_table.py", "set", robot.log, "--steps", 10,
        "--leash", LEASH, cwd=site.folder)
    rows = list(map(json.loads, (site.folder / "set/table.jsonl").open()))
    assert {row["task"] for row in rows} == set(turn)
    assert any(w < 0 for row in rows if row["task"] == "left" for _, w in row["action"])
    for row in rows:  # A new task's first plan may still be slowing the last one's turn.
        turns = [w for (_, w), on_plan in zip(row["action"], row["on_plan"]) if on_plan]
        assert all(w / turn[row["task"]] >= 0 for w in turns[2:]), row


def stick_clips(site):
    run("gcc", "-shared", "-fPIC", Path(__file__).parent / "stuck_clip.c", "-o", "stuck.so",
        cwd=site.folder)
    return site.write("stuck", "")


def test_a_clip_that_cannot_be_written_costs_no_plans_and_bounded_memory(site, archive):
    def megabytes():
        status = Path(f"/proc/{robot.process.pid}/status").read_text()
        return int(status.split("RssAnon:")[1].split()[0]) / 1000

    stuck = stick_clips(site)
    robot = site.robot(setup=FACING.replace("(120, 160)", "(2000, 2000)"), log="keep_days = 1",
                       prefix=["env", "LD_PRELOAD=./stuck.so"]).drives()
    robot.do("robot.mark()")
    assert wait_for(lambda: "frames from" in clips(site, robot.log), 20)
    written, before, frames = clips(site, robot.log), megabytes(), robot.do("frames")
    assert wait_for(lambda: robot.do("frames") > frames + 75, 30)  # They are 300 MB.
    robot.drives(1)
    assert clips(site, robot.log) == written and megabytes() < before + 170
    stuck.unlink()
    assert wait_for(lambda: clips(site, robot.log) != written, 20)


def test_a_robot_exits_though_a_clips_write_never_returns(site):
    stick_clips(site)
    robot = site.robot("", log="keep_days = 1", prefix=["env", "LD_PRELOAD=./stuck.so"])
    robot.do("robot.mark()")
    assert wait_for(lambda: list(robot.log.glob("*.leashclip")), 20)
    robot.process.stdin.close()
    assert wait_for(lambda: robot.process.poll() is not None, 30)
    assert robot.process.returncode == 0 and "the last pictures are lost" in robot.said()


NOISY = """
import numpy as np
frames = 0
def camera(captured):
    global frames
    noise = np.random.randint(0, 256, (480, 640), np.uint8)  # 200 kB as a JPEG.
    robot.add_frame(captured, noise, [x, y, yaw, v, w, number], format="mono8")
    frames += 1
"""


@pytest.mark.parametrize("clips_mb, unsets_clock", [(8, False), (256, True)])
def test_a_restart_does_not_refill_the_budget_for_clips(site, clips_mb, unsets_clock):
    def step_clock(by_s):
        (site.folder / "step").write_bytes(struct.pack("q", int(by_s * 1e9)))

    def halt_gets_a_clip():
        before = set(robot.log.glob("*.leashclip"))
        robot.do("robot.set_local_stop(False)")
        assert wait_for(lambda: robot.do("frames") > 120, 60)
        robot.do("robot.set_local_stop(True); time.sleep(1); robot.set_local_stop(False)")
        robot.exit()
        return bool(set(robot.log.glob("*.leashclip")) - before)

    run("gcc", "-shared", "-fPIC", ROOT / "tests/real/rig/stepped_clock.c", "-o", "stepped.so",
        cwd=site.folder)
    stepped = ["env", "LD_PRELOAD=./stepped.so", "STEP_FILE=step"]
    step_clock(0)
    gb = min(clips_mb, 30) / 200  # It can save up that many MB.
    robot = site.robot("", NOISY, stepped,
                       log=f"keep_days = 1\nclips_gb_a_day = {gb}\nclips_mb = {clips_mb}")
    assert halt_gets_a_clip()
    if not unsets_clock:  # As newer ones would push them out.
        for clip in robot.log.glob("*.leashclip"):
            clip.unlink()
    step_clock(100 - time.time() if unsets_clock else 0)
    robot.start("", NOISY, stepped)
    assert not halt_gets_a_clip() and "clips_gb_a_day is spent" in robot.said()
