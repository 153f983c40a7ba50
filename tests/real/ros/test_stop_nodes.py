"""A stop node repeats, has a topic to itself, and is on the robot's computer."""
import signal
from time import sleep

import pytest

from rig import now, wait_for
from rig.ros import RELEASE, STOP, Radio, RosRobot, WallClock
from rig.verdicts import promise

BUMPER = "/leash/stop_bumper"


def assert_only_a_node_on_the_robot_permits_motion(robot, remote):
    with promise():
        assert robot.metres() == 0
    assert wait_for(lambda: "run the stop node on the robot" in robot.said(), 10)
    remote.exit()
    robot.stop_node()
    robot.restraint("hand")

    def released():
        robot.once(RELEASE, "stop")
        return robot.drives(2)
    assert wait_for(released, 25)


def test_no_step_of_another_computers_clock_hides_a_queue(site):
    radio, clock = Radio(site), WallClock(site)
    robot = RosRobot(site, subnet=True)
    node = robot.stop_node(env=clock.env, prefix=radio.there)
    robot.instruct()
    robot.catch_up()
    robot.drives(4, 0.5)
    radio.deaf = True
    for radio.delay in 0.25, 0.5, 0.75, 1, 1.25, 1.5:
        if radio.delay in (0.5, 0.75):
            clock.step(0.5)
        sleep(0.1)
    node.repeat(STOP, 10, True)
    pressed = now()
    sleep(3)
    assert robot.top_speed(pressed + 1) < 0.5
    radio.deaf, radio.delay = False, 0
    assert_only_a_node_on_the_robot_permits_motion(robot, node)


def test_no_queue_for_each_flow_hides_a_press(site):
    radio = Radio(site)
    radio.delays_only_data = True
    robot = RosRobot(site, subnet=True)
    node = robot.stop_node(prefix=radio.there, reliable=False)
    robot.instruct()
    robot.catch_up()
    for _ in range(40):
        radio.delay += 0.05
        sleep(0.15)
    sleep(3)
    pressed = now()
    node.repeat(STOP, 10, True)
    sleep(3)
    assert robot.metres(pressed + 1.3) == 0
    assert_only_a_node_on_the_robot_permits_motion(robot, node)


@pytest.mark.parametrize("paused", ["bridge", "node"])
def test_a_leased_node_is_told_to_repeat_and_then_counts_again_after_each_pause(site, paused):
    robot = RosRobot(site)
    robot.instruct()
    node = robot.node().pub(STOP, lease_ms=1000).match(STOP).say(STOP, False)
    robot.catch_up()
    assert robot.watch(2) == 0
    assert wait_for(lambda: "a liveliness lease does not count" in robot.said(), 10)
    node.repeat(STOP, 10, False)
    assert robot.drives()
    victim = node.process if paused == "node" else robot.bridge
    for _ in range(3):
        victim.send_signal(signal.SIGSTOP)
        sleep(2)
        victim.send_signal(signal.SIGCONT)
        sleep(1)
        assert robot.drives(20), robot.said()


def test_every_waiver_ends_at_a_restart(site):
    robot = RosRobot(site, ros=f'stop_topics = ["{STOP}", "{BUMPER}"]')

    def restart(meanwhile=lambda: None):
        robot.stop()
        meanwhile()
        robot.start()
        sleep(8)
        robot.catch_up()

    def waive(topic):
        assert robot.rests()
        robot.once(RELEASE, f"without {topic}")
        assert robot.drives(), robot.said()

    scanner, bumper = robot.stop_node(), robot.stop_node(BUMPER)
    robot.instruct()
    assert robot.drives()
    bumper.exit()
    waive(BUMPER)
    restart(lambda: (scanner.exit(), robot.stop_node(BUMPER)))
    waive(STOP)
    restart()
    assert robot.watch(4) == 0


def test_nodes_that_shared_a_topic_stop_the_robot_though_one_has_gone(site):
    """So neither a waiver nor a count can stand in for the one that is missing."""
    robot = RosRobot(site)
    scanner = robot.stop_node()
    robot.instruct()
    assert robot.drives()
    robot.stop_node()
    assert robot.rests()
    robot.restraint("shared_topic")
    scanner.exit()
    robot.once(RELEASE, f"without {STOP}")
    robot.stop()
    stopped = now()
    robot.start()
    robot.catch_up()
    sleep(2)
    with promise():
        assert robot.metres(stopped) == 0
    assert "give each node its own entry in stop_topics" in robot.said()
    robot.once(RELEASE, "stop")
    assert robot.drives()
