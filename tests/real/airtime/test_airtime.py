"""Real robots name their radio cell, and relays book its air."""
import json

from rig import Kserve, isolate, slow, steady, wait_for
from rig.ros import RosRobot


def findings(site):
    said = json.loads(site.status("--json").stdout or "{}")
    return {finding["cause"]: finding["words"] for finding in said.get("findings", [])}


def test_a_full_cell_is_named_until_frames_show_that_it_has_room(site):
    site.server(Kserve(slow(0.05, steady(0.5))).url, slots=8)
    robots = [site.robot().drives() for _ in range(2)]
    for robot in robots:
        robot.do("robot.set_radio('dock-3', 0.005)")
    assert wait_for(lambda: "is full: dock-3." in findings(site).get("radio_full", ""), 30)
    assert wait_for(lambda: "radio_full" not in findings(site), 120)
    for robot in robots:
        robot.drives()
    robots[0].do("robot.set_radio('dock-3', -1)")
    assert wait_for(lambda: "a radio was ignored" in robots[0].said(), 30)


def test_a_ros_node_names_the_cell(make_site):
    isolate()
    site = make_site()
    robot = RosRobot(site)
    robot.stop_node(), robot.instruct()
    robot.drives()
    node = robot.node()
    node.pub("/leash/radio", latched=True)
    node.say("/leash/radio", '{"cell":"dock-4","mbit_s":0.001}')
    assert wait_for(lambda: "is full: dock-4." in findings(site).get("radio_full", ""), 30)
    node.say("/leash/radio", '{"cell":4}')
    assert wait_for(lambda: "cell must be a string" in robot.said(), 30)
