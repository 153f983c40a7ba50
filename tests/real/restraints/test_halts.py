"""What halt() and state() tell a robot's program."""
from datetime import datetime

from rig import Kserve, slow, steady, wait_for

ASKED = """
def started():
    global told
    told = [robot.state().name]
    for restrain in (lambda: robot.set_hold(True), lambda: robot.set_speed_limit(0),
                     lambda: robot.set_local_stop(True)):
        restrain()
        told += [robot.halt() and robot.halt().code, robot.state().name]
"""


def test_both_are_right_before_the_first_tick(site):
    robot = site.robot(setup=ASKED)
    assert robot.do("told") == ["WAITING", "held", "HELD", "zero_speed_limit", "HALTED",
                                "local_stop", "HALTED"]
    assert robot.exit() == 0
    (robot.log / "base_overran").touch()
    robot.start(setup=ASKED)
    assert robot.do("told")[:2] == ["HALTED", "base_overran"]


def test_frames_that_are_too_large_are_not_called_a_silent_camera(site):
    site.server(Kserve(slow(0.05, steady(0.5))).url)
    robot = site.robot().drives(1)
    robot.do("sound, camera = camera, lambda at: robot.add_frame(at, jpeg, [0] * 300)")
    assert wait_for(lambda: robot.do("(h := robot.halt()) and h.code") == "frames_too_large", 30)
    halted = datetime.now()
    robot.do("camera = sound")
    robot.drives()
    robot.exit()
    told = site.leash("log", "at", robot.log, halted.isoformat(" ", "milliseconds")).stdout
    assert "too large" in told and "no fresh frame" not in told
