"""What earlier releases saved opens whole."""
import shutil

import pytest

from rig import ROOT, now, wait_for
from rig.ros import HOLD, INSTRUCTION, LIMIT, RELEASE, RosRobot
from rig.verdicts import promise


@pytest.mark.parametrize("with_note", [True, False])
def test_each_saved_restraint_stands_until_it_is_lifted(site, with_note):
    """0.3.0 saved the same empty files, and no note."""
    shutil.copytree(ROOT / "tests/release-0.4.0/ros-restraints", site.folder / "ros.log",
                    ignore=None if with_note else shutil.ignore_patterns("ros_*", "*.id"))
    robot = RosRobot(site)
    robot.stop_node()
    expected = {("software", "hold"), ("software", "limit"), ("hand", "stop")}
    expected |= {("shared_topic", "stop")} if with_note else set()

    def standing():
        return {(each["source"], each["effect"]) for each in robot.state()["restraints"]}

    for boot in 1, 2:
        if boot == 2:
            robot.stop()
            robot.start()
        robot.catch_up()
        assert wait_for(lambda: standing() == expected, 10), robot.state()
        assert (robot.state()["speed_limit"], robot.state()["parked"]) == (0.3, with_note)
    robot.once(INSTRUCTION, "go to aisle 7")
    robot.once(HOLD, False)
    with promise():
        assert robot.watch(1) == 0 == robot.metres()
    robot.once(RELEASE, "stop")
    assert robot.drives(speed=0.29)
    with promise():
        assert robot.top_speed(0, now()) <= 0.3
    robot.once(LIMIT, 0)
    assert robot.drives(speed=0.5)
