"""A frozen or torn picture drives nobody, and a rendered camera says so."""
import time
from pathlib import Path

import pytest

from rig import Kserve, now, slow, steady, wait_for

HERE = Path(__file__).resolve().parent
FRAMES = f"""
old, new = (Path(r"{HERE}", when + "-frame.jpg").read_bytes() for when in ("old", "new"))
old_cut, new_cut = (frame.index(bytes([255, 212])) for frame in (old, new))
def commented(frame, size):
    return frame[:2] + bytes([255, 254]) + (size + 2).to_bytes(2, "big") + bytes(size) + frame[2:]
"""
# It gives what `fault(fresh)` makes of each picture.
NOISY = """
import io
from PIL import Image
fault = lambda fresh: fresh
def camera(captured):
    global jpeg
    Image.frombytes("RGB", (64, 64), os.urandom(64 * 64 * 3)).save(file := io.BytesIO(), "JPEG")
    jpeg = fault(file.getvalue())
    robot.add_frame(captured, jpeg, [x, y, yaw, v, w, number])
"""
SENSOR = 'camera = "sensor"'


@pytest.fixture(autouse=True)
def model(site):
    site.server(Kserve(slow(0.05, steady(0.5))).url, slots=2)


def metres_after(robot, wait, seconds):
    time.sleep(wait)
    start = now()
    time.sleep(seconds)
    return robot.metres(start)


def test_a_stuck_camera_drives_nobody(site):
    robot = site.robot(setup=NOISY, top=SENSOR).drives(2.5)
    robot.do("fault = lambda fresh: jpeg")
    assert metres_after(robot, 1, 10) == 0
    assert 'the camera is stuck. If the camera has no noise, write camera = "rend' in robot.said()
    robot.do("fault = lambda fresh: fresh")
    robot.drives()


def test_a_camera_that_is_stuck_from_the_start_never_drives(site):
    stuck, sound = site.robot(top=SENSOR), site.robot(top=SENSOR, setup=NOISY)
    sound.drives(1)
    assert stuck.metres() == 0


@pytest.mark.parametrize("torn", ["old[:old_cut] + new[new_cut:]",
                                  "new[:2625] + old[2625:2689] + new[2689:]"])
def test_an_old_start_or_patch_drives_nobody(site, torn):
    robot = site.robot(top=SENSOR, setup=FRAMES + NOISY).drives(0.5)
    robot.do("frames = [old]; fault = lambda fresh: frames.pop() if frames else " + torn)
    assert metres_after(robot, 2, 5) == 0
    assert "an earlier frame" in robot.said()


def test_a_rendered_frame_that_looks_torn_drives_and_the_log_says_why(site):
    robot = site.robot(setup=FRAMES + "jpeg = commented(old, new_cut)").drives(1)
    robot.do("jpeg = commented(new[:new_cut] + old[old_cut:], old_cut)")
    assert metres_after(robot, 4, 4) > 0
    assert "dropped" not in robot.said()
    assert "its main camera is rendered" in site.leash("log", "show", robot.log).stdout


def test_one_rendered_view_leaves_the_main_camera_checked(site):
    views = """
main_camera, still = camera, jpeg
def camera(captured):
    robot.add_view("map", captured, still)
    main_camera(captured)
"""
    robot = site.robot(top=f'{SENSOR}\ncameras = ["map"]\nrendered_cameras = ["map"]',
                       setup=NOISY + views).drives()
    robot.do("fault = lambda fresh: jpeg")
    assert wait_for(lambda: "from the main camera: it repeats" in robot.said(), 10)
    assert metres_after(robot, 1, 2) == 0
