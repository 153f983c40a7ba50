"""The ROS bridge under an operator's order."""
from rig import wait_for
from rig.orders import Desk
from rig.ros import RELEASE, RosRobot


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
    robot, desk = RosRobot(site, on_map=True), Desk(site)
    robot.stop_node(), robot.instruct()
    desk.give("hold", "--area=500,500,510,510")
    for sign in "null_turn", "pose_variance":
        assert robot.drives()
        robot.base.do("set", sign, 9999)
        assert robot.restraint("operator") and robot.rests()
        robot.base.do("set", sign, 0)
    assert robot.drives()
