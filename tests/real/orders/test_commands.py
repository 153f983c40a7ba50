"""Each verb of `leash order`, and each way to choose robots."""
import json
import signal
import sys
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone

import pytest

from rig import BUILD, LEASH, now, run, wait_for
from rig.orders import Desk, serve, stand
from rig.verdicts import promise


def test_a_hold_is_obeyed_shown_and_lifted(make_site):
    site = make_site(relays=2)
    desk = Desk(site)
    serve(site)
    robots = [site.robot(), site.robot()]
    for robot in robots:
        robot.drives()
    given = desk("hold", "--all", "--why", "spill in aisle 4", "--wait")
    assert given["obeying"] == ["robot-1", "robot-2"]
    assert given["saved_by"] == ["relay-0", "relay-1"]
    robots[0].do("robot.set_hold(True), robot.set_hold(False), robot.clear_fault()")
    robots[1].do("robot.set_hold(True)")
    assert stand(*robots)
    held_at = datetime.now(timezone.utc).isoformat()
    assert robots[0].do("robot.state().name") == "HELD"
    words = f"{given['id']} by night-shift: spill in aisle 4"
    assert robots[0].do("robot.restraints()") == [f"a hold from an operator's order, {words}"]
    [listed] = desk("list")
    assert [listed[key] for key in ("id", "by", "why")] == [
        given["id"], "night-shift", "spill in aisle 4"]
    shown = f"{given['id']}  hold: all robots. By night-shift: spill in aisle 4. 2 of 2 robots obey"
    assert wait_for(lambda: shown in site.status().stdout, 10), site.status().stdout
    assert f"robot-1: held by order {given['id']}" in site.status().stdout

    desk("lift", given["id"], "--why", "mopped")
    robots[0].drives()
    assert stand(robots[1], seconds=1), "the lift ended the robot's own hold"
    assert desk("list") == []
    desk("lift", given["id"], "--why", "once more")
    [past] = desk("list", "--history")
    assert (past["id"], past["lifted"]["why"]) == (given["id"], "mopped")
    robots[0].exit()
    logged = f"{given['id']}: hold, by night-shift: \"spill in aisle 4\""
    assert logged in site.leash("log", "at", robots[0].log, held_at).stdout
    assert "no operator's order binds it" in site.leash("log", "show", robots[0].log).stdout
    assert site.leash("log", "verify", robots[0].log).returncode == 0


def test_a_limit_slows_only_the_robots_that_it_names(site):
    desk = Desk(site)
    serve(site)
    named, other = site.robot().drives(), site.robot().drives()
    order = desk.give("limit", 0.2, "--robots", "nobody,r*-[1]", "--wait", exit=4)
    since = now()
    named.do("robot.set_speed_limit(0.3), robot.set_speed_limit(math.inf)")
    named.drives()
    other.drives()
    assert max(tick[1] for tick in named.ticks(since)) <= 0.2
    assert max(tick[1] for tick in other.ticks(since)) > 0.4
    named.do("robot.set_speed_limit(0.3)")
    desk("lift", order)
    assert wait_for(lambda: named.ticks()[-1][1] > 0.25, 20)
    assert max(tick[1] for tick in named.drives().ticks(since)) <= 0.3
    assert "none of the robots" in desk.run("hold", "--robots", "robto-1", "--why", "typo").stderr


def test_an_area_holds_a_robot_that_enters_it_and_one_with_no_position(site):
    desk = Desk(site)
    order = desk.give("hold", "--area=1,-1,50,1")
    serve(site)
    entering, beside = site.robot(on_map=True), site.robot(setup="y = 5.0", on_map=True)
    lost = site.robot(setup="x = math.nan", on_map=True)
    assert wait_for(lambda: entering.do("robot.state().name == 'HELD' and x > 1 and v == 0"), 30)
    assert stand(entering, lost)
    with promise():
        assert lost.metres() == 0
    assert wait_for(lambda: beside.do("x") > entering.do("x") + 0.5, 20)
    desk("lift", order)
    entering.drives()


def test_a_rollout_and_its_way_back_are_one_command_each(site):
    desk = Desk(site)
    serve(site, "1")
    serve(site, "2")
    robots = [site.robot(top='model_version = "nav/1"') for _ in range(3)]

    def versions():
        """Of each robot's next plans."""
        since = now()
        assert wait_for(lambda: all(len(robot.events("answer", since)) > 2 for robot in robots), 30)
        return {robot.name: robot.events("answer", since)[-1][1] for robot in robots}

    assert set(versions().values()) == {"nav/1"}
    assert wait_for(lambda: '"nav/2"' in desk.run("model", "v3", "--all", "--why", "x").stderr, 20)
    some = desk("model", "nav/2", "--percent", 50, "--why", "canary", "--wait")["obeying"]
    assert 0 < len(some) < 3
    assert [name for name, version in versions().items() if version == "nav/2"] == some
    desk.give("model", "nav/2", "--all", "--wait")
    robots[0].kill()
    (robots[0].log / "orders").unlink()
    restarted = now()
    robots[0].start()
    robots[1].do("robot.set_model('nav/1')")
    assert set(versions().values()) == {"nav/2"}
    assert {answer[1] for answer in robots[0].events("answer", restarted)} == {"nav/2"}
    desk.give("model", "nav/1", "--all", "--wait")
    assert set(versions().values()) == {"nav/1"}


RUNAWAY = """
extra = 0.0
def odometry():
    robot.add_odometry(leash.now(), v * unbraked() + extra, w * unbraked())
"""


def test_an_operator_clears_a_bases_fault_and_no_later_one(site):
    desk = Desk(site)
    serve(site)
    robot = site.robot(setup=RUNAWAY).drives()
    assert desk.run("clear", "--all", "--why", "too soon").returncode == 2
    for faults in 1, 2:
        robot.do("extra = 1.0")
        assert wait_for(lambda: robot.said().count("ran faster") == faults, 20)
        robot.do("extra = 0.0")
        assert wait_for(lambda: robot.do("v") == 0, 5) and stand(robot, seconds=1)
        assert desk("clear", "--all", "--why", "brakes checked")["obeying"] == ["robot-1"]
        robot.drives()
    assert desk("list") == []
    assert [order["verb"] for order in desk("list", "--history")] == ["clear", "clear"]


def test_a_clear_names_a_silent_robot_and_ends_with_its_command(site):
    desk = Desk(site)
    serve(site)
    robot = site.robot(setup=RUNAWAY, on_map=True).drives()
    desk("lift", desk.give("limit", 0.9, "--all", "--wait"))
    robot.do("extra = 1.0")
    assert wait_for(lambda: "ran faster" in site.status().stdout, 20)
    robot.do("extra = 0.0")
    assert wait_for(lambda: robot.do("v") == 0, 5)
    robot.process.send_signal(signal.SIGSTOP)
    missed = desk("clear", "--all", "--why", "checked", "--timeout", 2, exit=4)
    robot.process.send_signal(signal.SIGCONT)
    assert [one["robot"] for one in missed["not_obeying"]] == ["robot-1"]
    desk.give("limit", 0.9, "--all", "--wait")  # So the robot has read all that came before.
    assert any("base's fault" in words for words in robot.do("robot.restraints()"))
    assert desk.run("clear", "--area=500,500,510,510", "--why", "far").returncode == 2
    assert desk("clear", "--area=-9,-9,99,9", "--why", "near")["obeying"] == ["robot-1"]
    assert [one["why"] for one in desk("list", "--history") if "area" in one] == ["near"]
    robot.drives()


def test_each_pattern_fits_a_robot_or_is_named(site):
    desk = Desk(site)
    serve(site)
    robot = site.robot().drives()
    given = desk("hold", "--robots", "robot-[1,2],robto-3", "--why", "\udcd6l", "--wait", exit=4)
    assert (given["robots"], given["obeying"]) == (["robot-[1,2]", "robto-3"], ["robot-1"])
    assert given["problems"] == ['"robto-3" fits none of the robots that the relays hear now']
    assert "\ufffdl" in robot.do("robot.restraints()")[0]  # That reason was Latin-1.
    [problem] = desk("hold", "--robots", "robot-1", "--percent", 1, "--why", "few")["problems"]
    assert problem == '"robot-1" fits none of the robots within --percent that the relays hear now'


def test_python_gives_the_same_orders(site):
    desk = Desk(site)
    serve(site)
    robot = site.robot().drives()
    script = f"""
import json, leash, os
room = leash.Operator("night-shift.key", {site.dialled})
os.chdir("/")
slow = room.limit(0.2, why="wet", percent=100, area=[-9, -9, 99, -9, 99, 99, -9, 99])
held = room.hold(why="drill", robots=["robot-*"], wait=True)
room.lift(slow["id"], why="dry")
for wrong in dict(), dict(robots=[]), dict(all=True, percent=5):
    try:
        room.hold(why="wrong", **wrong)
    except ValueError:
        pass
os.chdir("{site.folder}")
try:
    leash.Operator("night-shift.key", ["127.0.0.1:{site.servers[0].http.split(":")[1]}"]).hold(
        why="nobody listens", all=True, timeout=0.3)
except leash.OrderError as error:
    print(json.dumps([held, room.list(), error.result]))
"""
    held, listed, failed = json.loads(
        run(sys.executable, "-c", script, cwd=site.folder, env={"PYTHONPATH": BUILD / "python"}))
    assert held["obeying"] == ["robot-1"] and stand(robot, seconds=1)
    assert listed == desk("list") and desk.ids() == [held["id"]]
    assert (failed["id"], failed["durable"]) == (None, False)


def test_one_key_gives_many_orders_at_once(make_site):
    desk = Desk(make_site(relays=3))
    with ThreadPoolExecutor(12) as pool:
        ids = list(pool.map(lambda i: desk.give("hold", "--robots", f"r{i}"), range(24)))
        assert len(set(ids)) == 24 and set(desk.ids()) == set(ids)
        list(pool.map(lambda order: desk("lift", order), ids))
    assert desk("list") == []
    assert len(desk("list", "--history")) == 24


@pytest.mark.parametrize("words, complaint", [
    (["hold"], "choose the robots"),
    (["hold", "--all", "--percent", "5"], "choose the robots"),
    (["hold", "--robots", ""], "empty"),
    (["hold", "--percent", ""], "empty"),
    (["hold", "--percent", "nan"], "from 0.01 to 100"),
    (["hold", "--area", "1,2,3"], "an area is"),
    (["hold", "--area", "1,2,1,5"], "one line"),
    (["hold", "--area", "500000,5400000,500009,5400009"], "within 100 km"),
    (["hold", "--area", "0,0,9,2", "--area", "0,5,9,7"], "--area"),
    (["hold", "--area", "0,0,9,0,0,2,9,2"], "edges cross"),
    (["hold", "--site", "north"], "for no site"),
    (["limit", "0", "--all"], "give a hold"),
    (["limit", "inf", "--all"], "a speed above 0"),
    (["lift", "7"], "not an order's id"),
    (["lift", "00000000-7"], "no relay knows"),
])
def test_bad_input_changes_nothing(site, words, complaint):
    desk = Desk(site)
    serve(site)
    done = desk.run(*words, "--why", "a test")
    assert done.returncode == 2 and complaint in done.stderr, done.stderr
    assert desk("list", "--history") == []


def test_only_an_operators_key_that_is_not_revoked_gives_orders(site):
    desk = Desk(site)
    order = desk.give("hold", "--all")
    site.issue("robot-1", "robot")
    assert "a robot's key" in desk.run("lift", order, key="robot-1.key").stderr
    edited = site.folder / "robot-1.key"
    edited.write_text(edited.read_text().replace('"robot"', '"operator"'))
    assert desk.run("lift", order, "--timeout", 1, key=edited).returncode == 5
    site.keys("revoke", "night-shift")
    site.relays[0].send_signal(1)
    assert wait_for(lambda: "no relay answered" in desk.run("list", "--timeout", 1).stderr, 10)
    site.issue("day-shift", "operator")
    assert order in desk.run("list", key="day-shift.key").stdout


def test_a_task_keeps_its_callers_id_and_a_halt_has_a_code(site):
    serve(site)
    robot = site.robot(task="")
    robot.do("names = []; robot.on_answer(lambda answer: names.append(answer.task_name))")
    robot.do("robot.queue_task('go', name='order-1'), robot.queue_task('go on', name='order-2')")
    robot.drives()
    assert robot.do("names[0], robot.halt()") == ["order-1", None]
    assert robot.do("robot.cancel_task(robot.find_task('order-2'))")
    assert not robot.do("robot.cancel_task(robot.find_task('order-3'))")
    assert robot.do("[task.name for task in robot.tasks()]") == ["order-1"]
    assert robot.do("robot.task_status(robot.find_task('order-2')).name") == "order-2"
    assert "over the limit" in robot.do(
        "robot.task_status(robot.insert_task('go', name='x' * 129)).reason")
    robot.do("robot.set_local_stop(True)")
    assert wait_for(lambda: robot.do("robot.halt() and robot.halt().code") == "local_stop", 10)
    assert wait_for(
        lambda: '"hindrance_code": "local_stop"' in site.status("--json", "--all").stdout, 10)
    robot.exit()
    assert '"go", for task "order-1"' in site.leash("log", "show", robot.log).stdout


def test_a_command_that_is_broken_off_names_the_order_that_it_left(site):
    desk = Desk(site)
    serve(site)
    site.robot().drives().process.send_signal(signal.SIGSTOP)
    command = site.spawn("order", LEASH, "order", "limit", 0.1, "--all", "--why", "fog", "--wait",
                         "--timeout", 600, "--key", "night-shift.key", "--relay", *site.dialled)
    assert wait_for(desk.ids, 20)
    command.terminate()
    assert command.wait(20) == -signal.SIGTERM
    assert desk.ids()[0] in site.said("order") and "0 of 1 robots obey" in site.said("order")


def test_ctrl_c_ends_a_call_from_python(site):
    Desk(site)
    site.relays[0].send_signal(signal.SIGSTOP)
    script = site.spawn("script", sys.executable, "-c", f"""
import leash, signal
signal.signal(signal.SIGALRM, signal.default_int_handler)
try:
    signal.alarm(1)
    leash.Operator("night-shift.key", {site.dialled}).hold(all=True, why="x", timeout=600)
except KeyboardInterrupt as error:
    print(error.result["problems"])
""")
    assert script.wait(20) == 0 and "nothing was changed" in site.said("script")
