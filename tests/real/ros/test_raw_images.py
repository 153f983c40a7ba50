"""The bridge takes sensor_msgs/Image and marks, from either middleware."""
from pathlib import Path

import pytest

from rig import Kserve, steady, wait_for
from rig.ros import RosRobot

# Without the package's sysctl, a socket cannot hold a whole 720p image.
RMEM_MAX = Path("/proc/sys/net/core/rmem_max")
ROWS = 720 if RMEM_MAX.exists() and int(RMEM_MAX.read_text()) >= 4 << 20 else 16


@pytest.mark.parametrize("fast", [False, True])
def test_raw_images_drive_and_a_mark_keeps_a_clip(site, fast):
    def policy(inputs):
        colours.append(inputs["observation/image"].reshape(-1, 3).mean(0))
        return {"actions": steady(0.5)}

    def sees(colour):
        return wait_for(lambda: abs(colours[-1] - colour).max() < 4, 20)

    colours = []
    robot = RosRobot(site, ros='image_type = "Image"', fast=fast, model=Kserve(policy),
                     log="keep_days = 1")
    (site.folder / "scene").write_bytes(bytes([200, 90, 30]) * 1280 * 720)
    robot.camera.do("set", "raw_rows", ROWS).do("raw", "scene")
    robot.stop_node(), robot.instruct()
    assert robot.drives() and sees([200, 90, 30]), robot.said()
    robot.camera.do("set", "format", b"bgr8".hex())
    assert sees([30, 90, 200])

    robot.once("/leash/mark", "a near miss")
    assert wait_for(lambda: "a near miss" in site.leash("log", "clips", robot.log).stdout, 20)
    robot.camera.do("set", "format", b"bayer_rggb8".hex())
    assert wait_for(lambda: 'its encoding is "bayer_rggb8"' in robot.said(), 20) and robot.rests()
    site.leash("log", "export", robot.log, "--track", "track.csv")
    assert ",,,,0.5,0.0,\n" in (site.folder / "track.csv").read_text()


def test_the_halt_that_the_bridge_starts_under_keeps_no_clip(site):
    robot = RosRobot(site, log="keep_days = 1")
    robot.instruct()
    assert wait_for(lambda: "halted" in robot.said(), 20)
    robot.once("/leash/mark", "only this")
    assert wait_for(lambda: "only this" in site.leash("log", "clips", robot.log).stdout, 20)
    assert "halted" not in site.leash("log", "clips", robot.log).stdout
