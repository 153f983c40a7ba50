"""A robot takes raw pixels, and its model sees the picture that they held."""
import io
import time

import numpy as np
import pytest
from PIL import Image

from rig import NUMBERED, Kserve, now, slow, steady, wait_for

# Its quarters are red, green, blue and grey.
SCENE = """
import numpy as np
rgb = np.uint8([[[200, 30, 30], [30, 200, 30]], [[30, 30, 200], [90, 90, 90]]])
rgb = rgb.repeat(360, 0).repeat(640, 1)
rgba = np.dstack([rgb, rgb[..., 0]])
Y, U, V = np.uint8(rgb @ np.float32([[0.257, -0.148, 0.439], [0.504, -0.291, -0.368],
                                     [0.098, 0.439, -0.071]]) + [16.5, 128.5, 128.5]).T
Y, U, V = Y.T, U.T[:, ::2], V.T[:, ::2]
uv, vu = (np.dstack(pair).reshape(720, 1280) for pair in ((U, V), (V, U)))
shown = rgb, "rgb8", 0
def camera(captured):
    array, layout, case = shown
    robot.add_frame(captured, array, [x, y, yaw, v, w, case], format=layout)
"""
QUARTERS = [[[200, 30, 30], [30, 200, 30]], [[30, 30, 200], [90, 90, 90]]]
CASES = [
    'rgb, "rgb8"', 'rgb[..., ::-1].copy(), "bgr8"', 'rgba, "rgba8"',
    'rgba[..., [2, 1, 0, 3]].copy(), "bgra8"', 'np.dstack([Y, uv]), "yuyv"',
    'np.dstack([uv, Y]), "uyvy"', 'np.vstack([Y, uv[::2]]), "nv12"',
    'np.vstack([Y, vu[::2]]), "nv21"',
    # Strides: reversed channels, a dropped one, padded rows, OpenGL's upside down, and PyTorch's.
    'rgb[..., ::-1], "bgr8"', 'rgba[..., :3], "rgb8"', 'rgb[101:-100, 203:-200], "rgb8"',
    'rgb[::-1].copy()[::-1], "rgb8"', 'rgb.transpose(2, 0, 1).copy().transpose(1, 2, 0), "rgb8"',
    'memoryview(rgb.tobytes()).cast("B", rgb.shape), "rgb8"', 'rgba[::3, ::3], "rgba8"',
]
SENSOR = """
import numpy as np
fault = lambda fresh: fresh
def camera(captured):
    global picture
    picture = fault(np.random.randint(0, 256, (240, 320, 3), np.uint8))
    robot.add_frame(captured, picture, [x, y, yaw, v, w, number], format="bgr8")
"""
AS_JPEG = 'image = { pixels = "jpeg" }\n'


def watch(site, model):
    seen = []

    def policy(inputs):
        seen.append(inputs)
        time.sleep(0.03)
        return {"actions": steady(0.5)}

    site.server(Kserve(policy).url, model=model, slots=2)
    return seen


def test_each_format_and_stride_gives_the_model_the_same_picture(site):
    seen = watch(site, 'image = { width = 8, height = 8, fit = "stretch" }\n' + NUMBERED)
    robot = site.robot(setup=SCENE).drives()
    for case, picture in enumerate(CASES, 100):
        robot.do(f"shown = {picture}, {case}")
        found = wait_for(
            lambda: [one for one in seen if one["observation/state"].flat[5] == case], 20)
        quarters = found[0]["observation/image"].reshape(8, 8, 3)[1::5, 1::5]
        assert np.abs(quarters - QUARTERS).max() <= 6, picture


def test_an_array_that_is_not_its_format_is_refused_with_its_mend(site):
    robot = site.robot(setup=SCENE)
    for arguments, mend in [
            ("rgb", "needs its format"), ("rgb, format='rgb'", "must be one of rgb8, bgr8"),
            ("rgba, format='rgb8'", r"\[height, width, 3\].*\[720, 1280, 4\]"),
            ("rgb / 255, format='rgb8'", "uint8"), ("jpeg, format='mono8'", "needs the shape"),
            ("rgb[:0], format='rgb8'", "each side must be"),
            ("rgb[:, :5, :2], format='yuyv'", "even width"), ("Y[:4], format='nv12'", r"3 / 2")]:
        with pytest.raises(Exception, match=f"ValueError.*{mend}"):
            robot.do(f"robot.add_frame(leash.now(), {arguments})")


@pytest.mark.parametrize("fault, words", [
    ("picture", "the camera is stuck"),
    ("np.vstack([fresh[:30], picture[30:]])", "the camera is stuck"),
    ("np.vstack([fresh[:200], picture[200:]])", "torn or stuck")])
def test_a_frozen_or_torn_raw_picture_drives_nobody(site, fault, words):
    watch(site, AS_JPEG)
    robot = site.robot(setup=SENSOR, top='camera = "sensor"').drives()
    robot.do(f"fault = lambda fresh: {fault}")
    assert wait_for(lambda: words in robot.said(), 20)
    time.sleep(1)
    start = now()
    time.sleep(2)
    assert robot.metres(start) == 0
    robot.do("fault = lambda fresh: fresh")
    robot.drives()


def test_quality_falls_to_its_bound_while_the_radio_is_short_and_then_rises(site):
    def quality_is(quality):
        """Of the first robot's newest picture. The other's quality falls and rises on its own."""
        Image.new("RGB", (8, 8)).save(like := io.BytesIO(), "JPEG", quality=quality)
        last = [one for one in seen if one["observation/state"].flat[5] == robot.number][-1]
        sent = Image.open(io.BytesIO(last["observation/image"][0]))
        return sent.quantization == Image.open(like).quantization

    seen = watch(site, AS_JPEG + NUMBERED)
    pixels = "[pixels]\nwidth = 280\nleast_quality = 72"
    robot, other = (site.robot(setup=SENSOR, rest=pixels).drives() for _ in range(2))
    assert Image.open(io.BytesIO(seen[-1]["observation/image"][0])).size == (280, 210)
    for each in robot, other:
        each.do("robot.set_radio('dock', 1)")
    assert wait_for(lambda: quality_is(72), 30)
    time.sleep(3)
    assert quality_is(72)
    other.exit()
    assert wait_for(lambda: quality_is(77), 30)
    robot.drives()


DARK = """
import numpy as np
frozen = False
def camera(captured):
    global picture
    if not frozen:
        picture = np.uint8(np.random.random((240, 320)) < 0.03) * 3
    picture[:12, :80] = np.random.randint(0, 256, (12, 80))  # The clock.
    robot.add_frame(captured, picture, [x, y, yaw, v, w, number], format="mono8")
"""


def test_a_stuck_picture_drives_nobody_even_if_nearly_black_under_a_clock(site):
    site.server(Kserve(slow(0.05, steady(0.5))).url, slots=2)
    robot = site.robot(setup=DARK, top='camera = "sensor"').drives()
    robot.do("frozen = True")
    time.sleep(3)
    start = now()
    assert wait_for(lambda: len(robot.ticks(start)) > 150, 30)
    assert robot.metres(start) == 0
