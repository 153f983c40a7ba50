"""A frozen or torn picture drives nobody, and a rendered camera says so."""
import time
from pathlib import Path

import pytest

from rig import Kserve, now, slow, steady, wait_for
from rig.verdicts import promise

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
    noise = random.randbytes(64 * 64 * 3)
    Image.frombytes("RGB", (64, 64), noise).save(file := io.BytesIO(), "JPEG")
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
    with promise():
        assert stuck.metres() == 0


def test_a_sound_cameras_first_pictures_are_no_silence(site):
    robot = site.robot(top=SENSOR, setup=NOISY).drives()
    _, told, since = robot.said().partition("first 32 different pictures")
    assert told and "no fresh frames" not in since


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


# It draws the time on each picture that `grab()` gives, and then encodes it.
CLOCKED = """
import io, itertools
from PIL import Image, ImageDraw
def fresh():
    noise = random.randbytes(3600)
    return Image.frombytes("RGB", (40, 30), noise).resize((320, 240), Image.BICUBIC)
grab, rows = fresh, [4]
def camera(captured):
    picture = grab().copy()
    for row in rows:
        ImageDraw.Draw(picture).text((8, row), f"{captured:.3f}")
    picture.save(file := io.BytesIO(), "JPEG")
    robot.add_frame(captured, file.getvalue(), [x, y, yaw, v, w, number])
"""


@pytest.mark.parametrize("buffers, rows", [(1, [4, 106, 122]), (12, [4])])
def test_a_clock_on_old_buffers_drives_nobody(site, buffers, rows):
    robot = site.robot(top=SENSOR, setup=f"{CLOCKED}rows = {rows}").drives(1)
    robot.do(f"grab = itertools.cycle([fresh() for _ in range({buffers})]).__next__")
    assert wait_for(lambda: "the camera is stuck" in robot.said(), 10)
    assert metres_after(robot, 2, 3) == 0
    robot.do("grab = fresh")
    robot.drives()


def test_status_and_the_log_name_a_stuck_view(site):
    views = """
main_camera, views = camera, []
def camera(captured):
    main_camera(captured)
    robot.add_view("wrist", captured, views[0] if views else jpeg)
"""
    robot = site.robot(top=f'{SENSOR}\ncameras = ["wrist"]', setup=NOISY + views).drives()
    robot.do("views.append(jpeg)")
    assert wait_for(lambda: "from the wrist camera: it repeats" in robot.said(), 10)
    assert wait_for(lambda: "no fresh frames" in site.status().stdout, 20), site.status().stdout
    assert metres_after(robot, 0, 1) == 0
    robot.exit()
    assert "no fresh frames" in site.leash("log", "show", robot.log).stdout
    assert "rendered_cameras" in robot.said()
