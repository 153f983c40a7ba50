"""Robots that wait for a person. tests/robot/plight_test.cpp has the rules."""
import json
import re

import pytest

from rig import get, isolate, now, wait_for
from rig.office import Office
from rig.orders import kill, serve, stand
from rig.recording import RecordingRobot
from rig.robot import Robot
from rig.ros import RosRobot

SPINS = "camera = lambda captured: robot.add_frame(captured, jpeg, [3, 4, 0, v, w, number])"
JAMS = """
def odometry():
    left = unbraked() * (v < 0 or x < -0.3)
    robot.add_odometry(leash.now(), v * left, w * left)
"""


def whys(desk):
    return {one["robot"]: one["why"] for one in desk.queue(timeout=30)}


def keeps_clip(site, robot, words):
    return wait_for(lambda: words in site.leash("log", "clips", robot.log).stdout, 30)


def test_stuck_asking_and_abandoned_robots_queue_by_their_waits(site, open_desk):
    serve(site)
    asks = site.robot(task="", log="keep_days = 1")
    spins, lost, well = (site.robot(setup=setup, top=f"pose_on_map = {on_map}", log="keep_days = 1")
                         for setup, on_map in ((SPINS, "true"), (SPINS, "false"), ("", "true")))
    desk = open_desk(site, asks)
    asks.do("robot.ask_for_help('door shut')")
    assert wait_for(lambda: spins.name in whys(desk), 120)
    assert list(whys(desk).items()) == [
        (asks.name, "asks for help: door shut"),
        (spins.name, "stuck: its model drives it, and its position does not move")]
    assert lost.drives() and well.drives()
    assert "robots_stuck" in site.status("--json").stdout
    page = site.watch()

    def stuck():
        status, text = get(page, "/robots.json")
        return status == 200 and {one["name"]: one["stuck"] for one in json.loads(text)}
    assert wait_for(lambda: stuck() == {asks.name: None, spins.name: True, lost.name: None,
                                        well.name: False}, 30), stuck()
    assert keeps_clip(site, spins, "stuck") and keeps_clip(site, asks, "door shut")

    with open_desk(site, asks, "bob") as bob:
        bob.take(why="a test", timeout=30)
        assert wait_for(lambda: bob.picture(timeout=30) and asks.name not in whys(desk), 30)
    assert wait_for(lambda: "left standing: bob" in whys(desk).get(asks.name, ""), 30)
    assert wait_for(lambda: re.search("^Robots .* 1 held", site.status().stdout, re.MULTILINE), 30)
    desk.take(why="to end it", from_others=True, timeout=30)
    desk.hand_back(timeout=30)
    assert wait_for(lambda: list(whys(desk)) == [spins.name], 30)


def test_a_blocked_robot_stops_pushing_and_a_person_frees_it(site, open_desk):
    serve(site)
    robot = site.robot(setup=JAMS, top="pose_on_map = false")
    desk = open_desk(site, robot)
    assert wait_for(lambda: robot.do("(halt := robot.halt()) and halt.code == 'blocked'"), 120)
    assert wait_for(lambda: whys(desk).get(robot.name, "").startswith("blocked"), 30)
    assert stand(robot, seconds=5)
    desk.take(why="a test", timeout=30)
    assert wait_for(lambda: desk.drive(desk.picture(timeout=30), -0.5, 0)
                    and robot.do("x") < -2, 60)
    desk.hand_back(timeout=30)
    freed = now()
    assert wait_for(lambda: sum(tick[1] for tick in robot.ticks(freed)) * 0.02 > 0.3, 30)


def test_a_queue_is_not_called_empty_while_a_relay_does_not_answer(make_site, leash):
    site = make_site(relays=2)
    site.issue("ana", "operator")
    desk = leash.Desk(site.folder / "ana.key", site.dialled)
    assert desk.queue(timeout=30) == []
    kill(site.relays[1])
    with pytest.raises(leash.DeskError, match="not known"):
        wait_for(lambda: desk.queue(timeout=0), 30)


def test_a_robot_that_falls_silent_stays_in_the_queue_until_it_is_back(site, open_desk, leash):
    robot = site.robot(task="")
    robot.do("robot.ask_for_help('battery low')")
    with open_desk(site, robot) as desk:
        assert wait_for(lambda: whys(desk), 30)
    robot.kill()
    desk = leash.Desk(site.folder / "ana.key", site.dialled)

    def unheard_s():
        found = re.fullmatch(r"asks for help: battery low(?: \(unheard for (\d+) s\))?",
                             whys(desk)[robot.name])
        return int(found[1] or 0)
    assert wait_for(lambda: unheard_s() > 6, 30)  # The relay has forgotten its link by then.
    site.robots.append(Robot(site, robot.name, 1, "", "", ()))
    assert wait_for(lambda: whys(desk) == {}, 30)


def test_a_site_that_is_cut_off_is_named_and_its_robots_stay_in_the_queue(make_site, leash):
    office = Office(make_site, leeds=1, york=1)
    for name in "leeds", "york":
        office[name].robot(task="").do("robot.ask_for_help('door shut')")
    desk = leash.Desk(office.hub.folder / "desk.key")
    assert wait_for(lambda: len(whys(desk)) == 2 and desk.mute_relays() == [], 30)
    office.cut("york")
    assert wait_for(lambda: "unheard for" in whys(desk)["york/robot-1"], 30)
    assert [name.split("/")[0] for name in desk.mute_relays()] == ["york"]
    assert whys(desk)["leeds/robot-1"] == "asks for help: door shut"


def test_a_cpp_program_can_ask_for_help_and_withdraw_that(site, leash):
    serve(site)
    site.issue("ana", "operator")
    robot, desk = RecordingRobot(site), leash.Desk(site.folder / "ana.key", site.dialled)
    robot.tell("task go", "help " + "door shut " * 20)
    assert wait_for(lambda: whys(desk) == {robot.name: "asks for help: " + "door shut " * 12}, 30)
    robot.reaches(500_000)
    robot.tell("help")
    assert wait_for(lambda: whys(desk) == {}, 30)
    assert robot.exit() == 0
    assert "asked for help: door shut" in site.leash("log", "show", robot.log).stdout


def test_a_ros_node_can_ask_for_help(make_site, leash):
    isolate()
    site = make_site()
    site.issue("ana", "operator")
    robot = RosRobot(site, log="keep_days = 1")
    robot.instruct()
    assert wait_for(lambda: "halted" in robot.said(), 20)
    robot.once("/leash/ask_for_help", "lift full")
    desk = leash.Desk(site.folder / "ana.key", site.dialled)
    assert wait_for(lambda: list(whys(desk).values()) == ["asks for help: lift full"], 30)
