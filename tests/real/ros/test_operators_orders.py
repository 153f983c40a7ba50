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
