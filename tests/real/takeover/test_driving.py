"""leash.Desk, with real relays and robots. tests/sim/persons_test.cpp has the storms."""
import json
import signal

import pytest

from rig import now, wait_for
from rig.orders import Desk, kill, serve, stand
from rig.verdicts import check_audit, promise


def reverses(desk, robot, metres=0.2):
    """The model only drives forward."""
    start = now()

    def has_reversed():
        desk.drive(desk.picture(timeout=30), -9, 0)
        return -0.02 * sum(tick[1] for tick in robot.ticks(start)) > metres
    return wait_for(has_reversed, 30)


def has_not_gone_forward_since_reversing(robot):
    speeds = [tick[1] for tick in robot.ticks()]
    return max(speeds[next(i for i, speed in enumerate(speeds) if speed < 0):]) <= 0


def comes_to_rest(robot):
    start = now()
    return wait_for(lambda: [tick[1] for tick in robot.ticks(start)[-40:]] == [0] * 40, 30)


def test_a_rescue_is_logged_under_the_persons_name_and_the_task_goes_on(site, open_desk):
    serve(site)
    robot, other = site.robot().drives(), site.robot()
    desk = open_desk(site, robot)
    assert not desk.drive(desk.picture(timeout=30), -1, 0)
    desk.take(why="at a kerb", timeout=30)
    assert desk.state().items() >= {"phase": "driving", "confirmed": True, "task": "go"}.items()
    assert reverses(desk, robot, 0.5)
    assert min(tick[1] for tick in robot.ticks()) == -0.5
    assert comes_to_rest(robot) and stand(robot) and other.drives()
    with promise():
        assert has_not_gone_forward_since_reversing(robot)
    assert min(tick[1] for tick in other.ticks()) == 0
    desk.hand_back(timeout=30)
    robot.drives()
    assert Desk(site).ids() == [] and not robot.events("end")
    assert {answer[1] for answer in robot.events("answer")} == {"nav/1"}

    assert robot.exit() == 0
    rows = robot.logged()
    drivers = [(row["person"], row["model_version"], row["server"]) for row in rows]
    assert [one for one, before in zip(drivers, [None] + drivers) if one != before] == [
        ("", "nav/1", "server-1"), ("ana", "", ""), ("", "nav/1", "server-1")]
    when = next(row["time"] for row in rows if row["person"])
    moment = site.leash("log", "at", robot.log, when).stdout
    assert "taken over by ana" in moment and "at a kerb" in moment and "model" not in moment
    assert site.leash("log", "verify", robot.log).returncode == 0
    check_audit(robot)


def test_holds_limits_and_stops_bind_a_person_and_rollouts_do_not(site, open_desk):
    serve(site)
    robot, orders = site.robot(task=""), Desk(site)
    desk = open_desk(site, robot)
    desk.take(why="a test", timeout=30)
    assert reverses(desk, robot)

    def check_kept_at_rest(words):
        assert comes_to_rest(robot) and wait_for(lambda: words in desk.state()["obstacle"], 30)
        start = now()
        for _ in range(15):
            desk.drive(desk.picture(timeout=30), -1, 0)
        with promise():
            assert robot.metres(start) == 0

    hold = orders.give("hold", "--all", "--wait", why="spill")
    check_kept_at_rest("spill")
    orders("lift", hold)
    robot.do("robot.set_hold(True)")
    check_kept_at_rest("own software")
    robot.do("robot.set_hold(False)")
    orders.give("limit", 0.2, "--all", "--wait")
    orders.give("model", "2", "--all", "--force", "--wait")
    robot.do("robot.set_task('a new task')")
    start = now()
    assert reverses(desk, robot)
    assert -0.2 <= min(tick[1] for tick in robot.ticks(start)) <= max(
        tick[1] for tick in robot.ticks(start)) <= 0


def test_taking_a_robot_from_someone_is_explicit_and_tells_them(site, open_desk, leash):
    serve(site)
    robot = site.robot().drives()
    ana, bob = open_desk(site, robot), open_desk(site, robot, "bob")
    ana.take(why="first", timeout=30)
    assert wait_for(lambda: bob.picture(timeout=30) and bob.state()["others"] == ["ana"], 30)
    with pytest.raises(leash.DeskError, match="taken over by ana"):
        bob.take(why="second", timeout=30)
    assert not bob.drive(bob.picture(timeout=30), 1, 0)
    assert reverses(ana, robot)
    last_seen = ana.picture(timeout=30)
    bob.take(why="second", from_others=True, timeout=30)
    ana.drive(last_seen, 1, 0)
    assert wait_for(lambda: ana.state()["news"] == "bob has taken it over", 30)
    assert not ana.drive(ana.picture(timeout=30), 1, 0)
    assert reverses(bob, robot)
    with promise():
        assert has_not_gone_forward_since_reversing(robot)
    assert [order["by"] for order in Desk(site)("list")] == ["bob"]


def test_a_takeover_outlasts_restarts_and_its_own_desk(make_site, open_desk):
    site = make_site(relays=2)
    serve(site)
    robot = site.robot().drives()
    desk = open_desk(site, robot)
    desk.take(why="a test", timeout=30)
    for relay in 0, 1:
        kill(site.relays[relay])
        assert reverses(desk, robot)
        site.start_relay(relay)
        Desk(site).give("model", "nav/1", "--all", "--force", "--timeout", 30)  # Both have it.
    robot.kill()
    (robot.log / "orders").unlink()
    robot.start()
    assert reverses(desk, robot)
    desk.close()
    assert comes_to_rest(robot) and stand(robot, seconds=4)
    with promise():
        assert has_not_gone_forward_since_reversing(robot)
    Desk(site)("lift", next(one["id"] for one in Desk(site)("list") if one["by"] == "ana"))
    robot.drives()


def test_two_who_have_both_taken_a_robot_cannot_give_it_to_the_model(far_site, open_desk, leash):
    serve(far_site)
    robot = far_site.robot().drives()
    desks = [open_desk(far_site, robot, name) for name in ("ana", "bob")]
    assert wait_for(lambda: all(desk.picture(timeout=30).age < 0.5 for desk in desks), 30)
    far_site.delay = 0.25
    for desk in desks:
        with pytest.raises(leash.DeskError, match="not confirmed"):
            desk.take(why="at once", timeout=0)
    assert wait_for(lambda: {desk.picture(timeout=30) and desk.state()["phase"]
                             for desk in desks} == {"contested"}, 30)
    far_site.delay = 0
    for desk in desks:
        with pytest.raises(leash.DeskError, match="has taken it too"):
            desk.hand_back()
    assert comes_to_rest(robot) and stand(robot)
    desks[0].take(why="mine", from_others=True, timeout=30)
    assert reverses(desks[0], robot)
    desks[0].take(why="slower", top_speed=0.1, timeout=30)
    assert comes_to_rest(robot)
    start = now()
    assert reverses(desks[0], robot, 0.1) and min(tick[1] for tick in robot.ticks(start)) == -0.1


def test_a_command_for_an_old_picture_moves_nothing(site, open_desk):
    serve(site)
    robot = site.robot(task="")
    desk = open_desk(site, robot)
    desk.take(why="a test", timeout=30)
    assert reverses(desk, robot) and comes_to_rest(robot)
    start, shown, sent = now(), [], 0
    while sent < 15:
        shown.append(desk.picture(timeout=30))
        if shown[0].age > 1:
            sent += desk.drive(shown.pop(0), -1, 0)
    with promise():
        assert robot.metres(start) == 0
    assert reverses(desk, robot)


def test_a_driver_whose_key_is_revoked_is_cut_off_and_the_robot_stands(site, open_desk):
    serve(site)
    robot = site.robot()
    desk = open_desk(site, robot)
    desk.take(why="a test", timeout=30)
    assert reverses(desk, robot)
    picture = desk.picture(timeout=30)
    site.keys("revoke", "ana")
    site.relays[0].send_signal(signal.SIGHUP)
    assert wait_for(lambda: desk.drive(picture, -1, 0) and desk.state()["phase"] == "cut_off", 30)
    assert desk.state()["obstacle"] and comes_to_rest(robot) and stand(robot)


def test_the_log_blames_nothing_when_a_person_lets_go(site, open_desk):
    serve(site)
    robot = site.robot(task="")
    desk = open_desk(site, robot)
    desk.take(why="a test", timeout=30)
    assert reverses(desk, robot)
    since = now()
    assert wait_for(lambda: desk.drive(desk.picture(timeout=30), 0, 0) and now() > since + 2, 30)
    assert robot.exit() == 0
    last = [row["time"] for row in robot.logged() if row["person"]][-1]
    assert "ana had let go of the controls" in site.leash("log", "at", robot.log, last).stdout
    shown = site.leash("log", "show", robot.log).stdout
    assert "no answer yet" not in shown[shown.rindex("person"):], shown


def test_a_takeover_is_kept_as_a_clip_from_before_it_until_the_person_stops(site, open_desk):
    serve(site)
    robot = site.robot(log="keep_days = 1").drives(1)
    desk = open_desk(site, robot)
    desk.take(why="at a kerb", timeout=30)
    assert reverses(desk, robot, 6)  # For longer than one incident's clip lasts.
    assert robot.exit() == 0
    assert site.leash("log", "clips", robot.log).stdout.count("taken over by ana") == 1
    for ring in robot.log.glob("*.leashimg"):
        ring.unlink()
    site.leash("log", "export", robot.log, "--frames", "frames")
    frames = list(map(json.loads, (site.folder / "frames/frames.jsonl").open()))
    driven = [int(row["tick"]) for row in robot.logged()]
    assert frames[0]["tick"] < driven[0] + 15 and frames[-1]["tick"] > driven[-1] - 40
    assert frames[-1]["frame"] - frames[0]["frame"] == len(frames) - 1
