"""The bridge's last call to its archive."""
import signal

import pytest

from rig import wait_for
from rig.ros import RosRobot


@pytest.mark.parametrize("frozen", [False, True])
def test_the_bridge_sends_its_logs_end_or_says_that_it_could_not(site, frozen):
    site.issue("ros", "robot")
    archive = site.archive()
    robot = RosRobot(site, log=archive.line)
    robot.stop_node()
    robot.instruct()
    assert robot.drives()
    assert wait_for(lambda: robot.metres() > 1, 20)
    if frozen:
        archive.process.send_signal(signal.SIGSTOP)
    robot.stop()
    assert robot.bridge.returncode == 0
    assert ("stays on the robot" in robot.said()) == frozen, robot.said()
    if not frozen:
        [segment] = robot.log.glob("*.leashlog")
        assert (archive.folder / "ros" / segment.name).read_bytes() == segment.read_bytes()
