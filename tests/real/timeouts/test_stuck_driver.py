"""A program's own base, which only knows a timeout, delivers a lost command later."""
import pytest

from rig import wait_for
from rig.basics import HostStalled
from rig.recording import RecordingRobot, now_us, serve_as_told, too_soon

LIMITS = dict(base_timeout_ms=100, max_speed=0.72, max_turn_rate=1, expire_after_ms=1500)


def cruising(site):
    serve_as_told(site)
    robot = RecordingRobot(site, LIMITS, hand_min_us=100, hand_max_us=100)
    robot.tell("task v=0.7")
    robot.reaches(700000)
    return robot


def after_the_gap(robot, began, gap_us):
    """The commands that the base has got since its driver was stuck for about that long."""
    got = robot.commands()
    ends = [i for i in range(1, len(got)) if got[i].t > began and got[i].t - got[i - 1].t > gap_us]
    return got[ends[0]:] if ends else []


@pytest.mark.parametrize("closes", [False, True])
def test_a_driver_that_wakes_after_the_stop_has_a_zero(site, closes):
    robot = cruising(site)
    began = now_us()
    robot.tell("wedge 650000", "sleep 50000")
    if closes:
        assert robot.exit() == 0
    assert wait_for(lambda: after_the_gap(robot, began, 600000), 10)
    assert after_the_gap(robot, began, 600000)[0].v == 0


def test_no_zero_jerks_wheels_that_got_the_lost_command(site):
    robot = cruising(site)
    began = now_us()
    robot.tell("wedge 240000", "sleep 240000", "stop 1")
    assert wait_for(lambda: 0 in [c.v for c in after_the_gap(robot, began, 150000)], 10)
    got = after_the_gap(robot, began, 150000)
    if robot.stalled(began - 40000, got[0].t) > 12000:
        raise HostStalled("the host stalled, so the zero may have been due before the driver woke")
    assert got[0].v > 0
    assert max(map(too_soon, got, got[1:])) <= 1000
