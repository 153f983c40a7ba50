"""A fleet manager and the robot's ROS nodes see the same tasks."""
from rig import isolate, wait_for
from rig.ros import STATUS, TASK, RosRobot
from rig.vda5050 import PATIENCE_S, FleetManager, line

LIST, ANSWER = "/leash/task_list", "/leash/answer"


def test_a_node_sees_an_orders_task_and_can_cancel_it(make_site):
    isolate()
    site = make_site()
    manager = FleetManager(site, "ros")
    robot = RosRobot(site, rest=manager.table())
    robot.base.do("set", "travels", 1)
    robot.stop_node()
    node = robot.instruct("").listen(LIST).do("listen", ANSWER, 0, 256).pub(TASK).match(TASK)
    assert wait_for(lambda: robot.state().get("parked"), PATIENCE_S)
    parked = robot.state()["tasks_id"]
    manager.locates()
    manager.assign(line("a", [0, 900]))
    assert robot.drives()
    assert wait_for(lambda: not robot.state()["parked"], PATIENCE_S)
    assert wait_for(lambda: node.heard(ANSWER), PATIENCE_S)[-1]["id"] == "a/n1"
    assert wait_for(lambda: node.heard(LIST)[-1]["tasks"], PATIENCE_S)[0]["id"] == "a/n1"

    def answer(message):
        node.say(TASK, message)
        return wait_for(lambda: [one["state"] for one in robot.base.heard(STATUS)
                                 if one["id"] == message["id"]], PATIENCE_S)

    assert answer({"id": "old", "replaces": parked, "instruction": "go"}) == ["refused"]
    assert answer({"id": "a/n1", "cancel": True}) == ["cancelled"]
    manager.sees_error("orderStuck")
    assert robot.rests()
