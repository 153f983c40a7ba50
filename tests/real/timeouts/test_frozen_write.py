"""A base that only knows a timeout keeps a stale command for one timeout more at most."""
import pytest

from rig import wait_for
from rig.recording import BEFORE_WRITE, CRUISE, PAUSE, RecordingRobot, serve_as_told


@pytest.mark.parametrize("freeze_us", [100000, 700000])
def test_nothing_but_zero_follows_a_write_that_froze_past_the_timeout(site, freeze_us):
    serve_as_told(site)
    robot = RecordingRobot(site, limits={"base_timeout_ms": 50})
    robot.tell("task v=0.8")
    robot.reaches(800000)
    robot.tell(f"aim {BEFORE_WRITE} {CRUISE} {freeze_us} 800000")
    assert wait_for(lambda: robot.entries(PAUSE), 30)
    began = robot.entries(PAUSE)[0][0]

    def since():
        return [command for command in robot.commands() if command.t > began]

    assert wait_for(lambda: len(since()) >= 2, 30)
    stale, then = since()[:2]
    assert (stale.v, then.v, then.w) == (800000, 0, 0)
    if freeze_us > 300000:  # The wheels had stopped, so the zero must not wait for the timeout.
        assert then.t - stale.t < 50000 + robot.unasked_stall(stale.t, then.t)
