"""The ROS bridge under an operator's order."""
from rig import now, wait_for
from rig.orders import Desk
from rig.ros import HOLD, RELEASE, RosRobot
from rig.stalls import Stalls


def test_no_release_on_the_robot_lifts_an_operators_hold(site):
    robot, desk = RosRobot(site), Desk(site)
    robot.stop_node(), robot.instruct()
    assert robot.drives()
    order = desk.give("hold", "--all", "--wait")
    assert wait_for(lambda: robot.state()["held"] and robot.state()["halt"], 10)
    assert robot.state()["halt"]["code"] == "held"
    [restraint] = robot.state()["restraints"]
    assert restraint["source"] == "operator" and order in restraint["text"]
    robot.once(RELEASE, f"lift {restraint['id']}")
    assert wait_for(lambda: "ends only when its owner ends it" in robot.said(), 10)
    assert robot.state()["held"]
    desk("lift", order)
    assert robot.drives()


def test_odometry_is_no_position_unless_the_config_says_so(site):
    robot, desk = RosRobot(site), Desk(site)
    robot.stop_node(), robot.instruct()
    assert robot.drives()
    given = desk("hold", "--area=500,500,510,510", "--why", "spill", "--wait")
    assert given["obeying"] == ["ros"] and robot.rests()


def test_a_localiser_that_is_lost_puts_its_robot_in_every_area(site):
    def is_silent_since_a_stall():
        """It then sends not even zeros until odometry shows rest, which this cannot."""
        last = robot.commands()[-1][0]
        return ("the motors get no commands" in robot.said() and robot.top_speed(now() - 10) == 0
                and stalls.any(last - 0.5, last + 0.5))

    robot, desk = RosRobot(site, on_map=True), Desk(site)
    stalls = Stalls()
    robot.stop_node(), robot.instruct()
    desk.give("hold", "--area=500,500,510,510")
    for sign in "null_turn", "pose_variance":
        assert robot.drives()
        robot.base.do("set", sign, 9999)
        assert robot.restraint("operator")
        assert robot.rests() or is_silent_since_a_stall()
        robot.base.do("set", sign, 0)
    assert robot.drives()


def test_a_nodes_own_lift_under_an_operators_hold_is_called_no_repeat(site):
    robot, desk = RosRobot(site), Desk(site)
    robot.stop_node(), robot.instruct()
    assert robot.drives(), robot.said()
    node = robot.node().pub(HOLD, latched=True).match(HOLD).say(HOLD, True)
    robot.restraint("software")
    desk.give("hold", "--all", "--wait")
    robot.restraint("operator")
    node.say(HOLD, False)
    assert wait_for(
        lambda: all(each["source"] != "software" for each in robot.state()["restraints"]), 10)
    assert "is a repeat" not in robot.said()
