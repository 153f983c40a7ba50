"""A restraint that may have been lost stops the robot."""
import signal
from time import sleep

import pytest

from rig import now, wait_for
from rig.ros import HOLD, LIMIT, RELEASE, RosRobot


def limits(robot, node, speed):
    """The node may find the bridge before the bridge finds it, and DDS drops what it says until
    then. Gives the node."""
    def is_heard():
        node.say(LIMIT, speed)
        return wait_for(lambda: robot.state().get("speed_limit") == speed, 2)

    node.match(LIMIT)
    assert wait_for(is_heard, 30), robot.said()
    return node


@pytest.mark.parametrize("pause_s, reliable, exits",
                         [(7, False, True), (4, False, False), (13, True, False)])
def test_a_last_limit_is_not_lost_behind_the_images_of_a_pause(site, pause_s, reliable, exits):
    """In the shortest, only the kernel's count of drops shows the loss. In the longest, the node
    gives the bridge up."""
    robot = RosRobot(site)
    robot.stop_node(), robot.instruct()
    node = limits(robot, robot.node().pub(LIMIT, reliable), 0.4)
    assert robot.drives()
    robot.bridge.send_signal(signal.SIGSTOP)
    sleep(pause_s)
    node.say(LIMIT, 0.1)
    sleep(0.3)
    if exits:
        node.exit()
    robot.bridge.send_signal(signal.SIGCONT)
    start = now()
    sleep(12)
    assert robot.top_speed(start + 4) <= 0.11
    robot.once(RELEASE, "stop") if exits else node.say(LIMIT, 0.1)
    assert robot.drives(speed=0.05), robot.said()


@pytest.mark.parametrize("half", [1, 2])
def test_a_limit_that_dds_drops_counts_with_no_stop_topic(site, half):
    robot = RosRobot(site, ros="stop_topics = []")
    robot.instruct()
    speeds = []
    for _ in range(8):
        node = limits(robot, robot.node().pub(LIMIT, reliable=False), 0.45)
        assert robot.drives(20, 0.35), robot.said()
        robot.bridge.send_signal(signal.SIGSTOP)
        node.say(LIMIT, 0.1).process.stdin.close()
        sleep(0.3)
        robot.bridge.send_signal(signal.SIGCONT)
        sleep(2)
        speeds.append(round(robot.top_speed(now() - 0.5), 2))
        for restraint in robot.state()["restraints"]:
            if restraint["source"] == "lost_order":
                robot.once(RELEASE, restraint["release"])
    assert max(speeds) <= 0.11


@pytest.mark.parametrize("fast", [False, True])
def test_a_hold_that_is_latched_once_its_node_has_given_the_bridge_up_arrives(site, fast):
    robot = RosRobot(site, fast=fast)
    robot.stop_node(), robot.instruct()
    node = robot.node().pub(HOLD, latched=True, depth=1).match(HOLD).say(HOLD, False)
    assert robot.drives(), robot.said()
    robot.bridge.send_signal(signal.SIGSTOP)
    sleep(12)  # The bridge's lease is 10 s.
    node.say(HOLD, True)
    assert wait_for(lambda: len(node.of("said")) == 2, 10)
    woken = now()
    robot.bridge.send_signal(signal.SIGCONT)
    assert wait_for(lambda: robot.state()["held"], 30), robot.said()
    assert robot.metres(woken) == 0
    node.say(HOLD, False)
    assert robot.drives(), robot.said()


@pytest.mark.parametrize("fast", [False, True])
def test_a_quiet_publishers_count_shows_whether_a_limit_was_missed(site, fast):
    robot = RosRobot(site, fast=fast)
    robot.stop_node(), robot.instruct()
    node = limits(robot, robot.node().pub(HOLD).pub(LIMIT), 0.45)
    assert robot.drives(), robot.said()
    robot.bridge.send_signal(signal.SIGSTOP)
    sleep(1.5)  # No node notices this, so the bridge has to ask.
    robot.bridge.send_signal(signal.SIGCONT)
    assert robot.drives(), robot.said()

    robot.stop()
    before = len(node.of("said"))
    node.say(LIMIT, 0.1)
    assert wait_for(lambda: len(node.of("said")) > before, 10)
    started = now()
    robot.start()
    robot.catch_up()
    assert "/speed_limit" in robot.restraint("lost_order")["text"]
    assert robot.metres(started) == 0
    node.say(LIMIT, 0.1)
    assert robot.drives(speed=0.05), robot.said()
