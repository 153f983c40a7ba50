"""Robots under the master controller of vda-5050-lib, which also checks each of their messages."""
import os
import signal
import socket

import pytest

from rig import FRAME, ROOT, Kserve, free_port, isolate, now, run, slow, steady, wait_for
from rig.ros import RosRobot
from rig.vda5050 import PATIENCE_S, FleetManager, certify, line
from rig.verdicts import check_audit


def start(site, version="2.1.0", **keys):
    """The model drives straight on for ever, so only the end of a task stops the robot."""
    site.server(Kserve(slow(0.03, steady(0.8))).url, slots=2)
    manager = FleetManager(site, version=version)
    robot = site.robot(task="", rest=manager.table(**keys))
    manager.locates()
    return manager, robot


def stands(robot):
    start = now()
    assert wait_for(lambda: len(robot.ticks(start)) > 50, PATIENCE_S)
    return robot.metres(start) == 0


@pytest.mark.parametrize("version", ["2.0.0", "2.1.0"])
def test_an_order_and_its_update_are_driven_within_each_edges_speed(site, version):
    manager, robot = start(site, version, max_detour_m=100)  # The model drives on while it picks.
    assert manager.hears("factsheet")["physicalParameters"]["speedMax"] == 1
    robot.do("robot.set_battery(61.5, charging=True)")
    manager.state(lambda state: state["batteryState"] == {"batteryCharge": 61.5, "charging": True})
    order = line("a", [0, 2, 3, 9], base=2)
    order["edges"][1]["maxSpeed"] = 0.3
    assert manager.assign(order)() == "base done"
    manager.state(lambda state: not state["driving"])
    assert stands(robot) and 2.5 <= robot.do("x") < 3.5

    update = line("a", [3, 5], update=1, first=2)
    update["nodes"][1]["actions"] = [{"actionType": "pick", "actionId": "p", "blockingType": "HARD",
                                      "actionParameters": [{"key": "loadType", "value": "{é}"}]}]
    outcome = manager.assign(update)
    manager.state(lambda state: "RUNNING" in str(state["actionStates"]))
    assert robot.do("robot.tasks()[0].instruction") == "pick up the {é}"
    robot.do("robot.finish_task(robot.find_task('a/p'))")
    assert outcome() == "done"
    assert 0 < max(v for _, v, _, x, *_ in robot.ticks() if 2 <= x <= 3) <= 0.3
    assert max(v for _, v, _, x, *_ in robot.ticks() if x > 3) > 0.3

    assert manager.assign(line("b", [50, 60]))() == "noRouteError"
    assert manager.assign(line("c", [5, 6]) | {"zoneSetId": "z"})() == "orderError"
    assert manager.act("startCharging") == "FAILED"
    manager.publish("order", {"orderId": "x" * 3_000_000})
    manager.sees_error("validationError")
    assert robot.exit() == 0
    manager.hears("connection", lambda said: said["connectionState"] == "OFFLINE")
    assert 'for task "a/n3"' in site.leash("log", "show", robot.log).stdout


def test_a_pause_is_the_managers_alone_and_outlasts_a_crash(site):
    manager, robot = start(site)
    outcome = manager.assign(line("a", [0, 900]))
    robot.drives()
    assert manager.act("startPause") == "FINISHED"
    robot.do("robot.set_hold(True); robot.set_hold(False)")
    assert stands(robot)
    robot.do("robot.set_hold(True)")
    assert manager.act("stopPause") == "FINISHED"
    assert not manager.sees_error("held")["paused"] and stands(robot)
    robot.do("robot.set_hold(False)")
    robot.drives()
    assert manager.act("cancelOrder") == "FINISHED"
    assert stands(robot) and outcome() == "cancelled"

    order = line("b", [robot.do("x"), 900])
    order["nodes"][0]["nodePosition"]["allowedDeviationXY"] = 100
    order["edges"][0]["maxSpeed"] = 0.3
    manager.publish("order", order, retain=True)
    robot.drives()
    manager.publish("instantActions", {"actions": [
        {"actionType": "stopPause", "actionId": "old", "blockingType": "HARD"}]}, retain=True)
    assert manager.act("startPause") == "FINISHED"
    assert wait_for(lambda: "fleet_pause" in (robot.log / "restraints.json").read_text(), 30)
    robot.kill()
    manager.hears("connection", lambda said: said["connectionState"] == "CONNECTIONBROKEN")
    robot.start(task="")
    manager.sees_error("orderError")
    state = manager.sees_error("instantActionError")
    assert state["paused"] and state["orderId"] == ""
    assert robot.do("robot.restraints()") == ["a hold from the fleet manager"]
    manager.locates()
    manager.assign(line("c", [0, 900]))
    manager.state(lambda state: state["orderId"] == "c")
    assert stands(robot)
    assert manager.act("stopPause") == "FINISHED"
    robot.drives()


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_with_no_broker_it_drives_the_base_and_no_further(site, fault):
    manager, robot = start(site)
    robot.do("robot.set_hold(True)")
    manager.assign(line("a", [0, 1, 2, 9], base=2))
    manager.state(lambda state: state["orderId"] == "a")
    manager.broker.send_signal(fault)
    robot.do("robot.set_hold(False)")
    assert wait_for(lambda: len(robot.events("end")) == 2 and robot.do("v") == 0, PATIENCE_S)
    assert stands(robot) and 1.5 <= robot.do("x") < 2.5
    manager.broker.kill()
    manager.broker.wait()
    manager.hears("master", "online".__ne__)
    manager.start_broker()
    manager.state(lambda state: state["lastNodeId"] == "n2")
    manager.hears("master", "online".__eq__)
    assert manager.assign(line("a", [2, 3.5], update=1, first=2))() == "done"
    manager.broker.send_signal(fault)
    assert robot.exit() == 0


def test_nothing_takes_a_robot_far_past_the_end_of_its_base(site):
    manager, robot = start(site)
    order = line("exact", [0, 1.5])
    order["nodes"][1]["nodePosition"]["allowedDeviationXY"] = 0.001
    assert manager.assign(order)() == "done"
    manager.state(lambda state: not state["driving"])

    x = robot.do("x")
    order = line("missed", [x, x + 1])
    order["nodes"][1]["nodePosition"]["y"] = 1
    manager.assign(order)
    assert "max_detour_m" in str(manager.sees_error("orderStuck"))
    manager.state(lambda state: not state["driving"])
    assert stands(robot) and robot.do("x") > x + 3
    assert manager.act("cancelOrder") == "FINISHED"

    x = robot.do("x")
    robot.do("def camera(captured):\n"
             f"  robot.add_frame(captured, jpeg, [x if x < {x + 1} else math.nan, y, yaw, v, w])")
    manager.assign(line("lost", [x, x + 2]))
    manager.sees_error("positionUnknown")
    manager.state(lambda state: not state["driving"])
    assert x + 1 <= robot.do("x") < x + 2.4


def test_a_vehicle_in_cpp_may_exit_in_mid_drive_or_while_it_dials(site):
    site.server(Kserve(slow(0.03, steady(0.8))).url, slots=2)
    manager = FleetManager(site)
    command = (site.compile(ROOT / "tests/real/vda5050/vehicle.cpp"),
               site.robot_config("robot-1", rest=manager.table()), FRAME)
    vehicle = site.spawn("robot-1", *command, 600_000)
    manager.locates()
    manager.assign(line("a", [0, 900]))
    assert vehicle.wait(PATIENCE_S) == 0
    logged = site.leash("log", "show", "robot-1.log").stdout
    assert 'exited cleanly, leaving 1 unfinished: "a/n1"' in logged
    for ms in range(0, 50, 5):
        assert site.spawn("robot-1", *command, ms).wait(PATIENCE_S) == 0


def test_a_vehicle_that_is_never_freed_goes_offline(site):
    site.server(Kserve(slow(0.03, steady(0.8))).url, slots=2)
    manager = FleetManager(site)
    vehicle = site.spawn("robot-1", site.compile(ROOT / "tests/real/vda5050/vehicle.cpp"),
                         site.robot_config("robot-1", rest=manager.table()), FRAME, 600_000)
    manager.locates()
    manager.assign(line("a", [0, 900]))
    assert vehicle.wait(PATIENCE_S) == 0
    last = manager.hears("connection", lambda said: said["connectionState"] != "ONLINE")
    assert last["connectionState"] == "OFFLINE"


def test_a_robot_that_cannot_connect_says_why_and_still_works(site):
    site.server(Kserve(slow(0.03, steady(0.8))).url)
    manager = FleetManager(site)
    certify(site, "stranger", signed=False)
    with socket.create_server(("127.0.0.1", free_port())) as mute:
        waiting = site.robot(rest=manager.table(broker="mqtts://%s:%d" % mute.getsockname()))
        for keys, why in [({"ca_file": "stranger.crt"}, "verify failed"),
                          ({"broker": f"mqtts://localhost:{manager.port}"}, "host name"),
                          ({"username": "other"}, "not authorised"),
                          ({"broker": f"mqtts://127.0.0.1:{free_port()}"}, "refused")]:
            robot = site.robot(task="", rest=manager.table(serial_number="robot-1", **keys))
            assert wait_for(lambda: why in robot.said(), PATIENCE_S), robot.said()
            assert robot.exit() == 0
        assert waiting.drives().exit() == 0
    assert not manager.heard("connection")


@pytest.mark.parametrize("name, others", [("broker", "DNS:*.0.0.1"), ("127.0.0.1", "IP:127.0.0.2")])
def test_only_an_address_in_a_certificate_passes_for_an_address(site, name, others):
    manager = FleetManager(site)
    manager.broker.kill()
    manager.broker.wait()
    run("openssl", "req", "-x509", "-key", "broker.key", "-subj", f"/CN={name}", "-CA", "ca.crt",
        "-CAkey", "ca.key", "-addext", f"subjectAltName={others}", "-out", "broker.crt",
        cwd=site.folder)
    manager.start_broker()
    robot = site.robot(task="", rest=manager.table())
    assert wait_for(lambda: "subjectAltName" in robot.said() or "takes VDA" in robot.said(),
                    PATIENCE_S), robot.said()
    assert "takes VDA" not in robot.said()


def test_a_ros_robot_is_a_vehicle_too(make_site):
    isolate()
    site = make_site()
    manager = FleetManager(site, "ros")
    robot = RosRobot(site, fast=True, rest=manager.table())
    robot.base.do("set", "travels", 1)
    robot.stop_node()
    robot.node().do("pub", "/battery_state", "battery", 1, 0, 1, 0).repeat("/battery_state", 5, 0.5)
    manager.state(lambda state: state["batteryState"] == {"batteryCharge": 50, "charging": True})
    manager.state(lambda state: state.get("agvPosition", {}).get("x") == 0)
    assert manager.assign(line("a", [0, 1, 1.5]))() == "done"
    assert robot.rests() and robot.metres() > 0 and 1 <= manager.state()["agvPosition"]["x"] < 2
    robot.stop()
    manager.hears("connection", lambda said: said["connectionState"] == "OFFLINE")


FORK = "os.fork() or time.sleep(120) or os._exit(0)"


def is_mourned_at_once(manager, robot, child):
    try:
        manager.locates()
        robot.kill()
        died = now()
        manager.hears("connection", lambda said: said["connectionState"] == "CONNECTIONBROKEN")
        return now() - died <= 5
    finally:
        os.kill(child, signal.SIGKILL)


def test_a_death_is_told_at_once_though_a_forked_child_lives_on(site):
    manager = FleetManager(site)
    robot = site.robot(task="", rest=manager.table())
    manager.locates()
    assert is_mourned_at_once(manager, robot, robot.do(FORK))


def test_nor_does_a_child_that_was_forked_during_the_dial_hide_a_death(site):
    manager = FleetManager(site)
    run("gcc", "-shared", "-fPIC", ROOT / "tests/real/vda5050/slow_dial.c", "-o", "slow.so",
        cwd=site.folder)
    slow_dial = site.write("slow", "")
    robot = site.robot(task="", rest=manager.table(), prefix=["env", "LD_PRELOAD=./slow.so"])
    assert wait_for((site.folder / "dialling").exists, PATIENCE_S)
    child = robot.do(FORK)
    slow_dial.unlink()
    assert is_mourned_at_once(manager, robot, child)


def test_no_corner_passes_an_edges_speed_and_the_log_still_explains_each_tick(site):
    site.server(Kserve(slow(0.03, steady(0.3, 1.2))).url, slots=2)
    manager = FleetManager(site)
    robot = site.robot(task="", rest=manager.table())
    manager.locates()
    order = line("a", [0, 9])
    order["edges"][0]["maxSpeed"] = 0.2
    manager.assign(order)
    assert wait_for(lambda: sum(w > 0 for _, _, w, *_ in robot.ticks()) > 50, PATIENCE_S)
    assert 0.19 < max(abs(v) + abs(w) * 1.118 for _, v, w, *_ in robot.ticks()) < 0.201
    assert robot.exit() == 0
    assert "for an edge's maxSpeed" in site.leash("log", "show", robot.log).stdout
    check_audit(robot)


def test_the_manager_is_told_what_keeps_the_robot_still(site):
    manager, robot = start(site)
    for percent, charge in ("101", 100), ("math.nan", 0):
        robot.do(f"robot.set_battery({percent}, charging=True)")
        wanted = {"batteryCharge": charge, "charging": True}
        manager.state(lambda state: state["batteryState"] == wanted)
    manager.assign(line("a", [0, 900]))
    robot.drives()
    robot.do("sound, camera = camera, lambda captured: robot.add_frame(captured, jpeg, [])")
    manager.sees_error("positionUnknown")
    assert "zero_speed_limit" not in str(manager.state(lambda state: not state["driving"]))
    assert "position" in robot.do("robot.restraints()")[0]
    robot.do("camera = sound")
    robot.drives()
    site.relays[0].kill()
    manager.sees_error("no_relay")


def test_no_reason_to_stand_hides_another(site):
    (site.folder / "robot-1.log").mkdir()
    (site.folder / "robot-1.log/base_overran").touch()
    manager, robot = start(site)
    manager.assign(line("a", [0, 900]))
    assert manager.state(lambda state: state["orderId"])["safetyState"]["eStop"] == "NONE"
    robot.do("robot.set_local_stop(True); robot.set_hold(True)")
    robot.do("sound, camera = camera, lambda captured: None")
    codes = {"base_overran", "local_stop", "held", "camera_silent"}
    state = manager.state(lambda state: codes <= {one["errorType"] for one in state["errors"]})
    assert state["safetyState"]["eStop"] == "AUTOACK"
    told = robot.do("[one.code for one in robot.halts()]")
    assert told[0] == "base_overran" and codes <= set(told)
    assert wait_for(lambda: all(words in str(site.status()) for words in (
        "ran faster", "local stop is on", "no fresh frames")), PATIENCE_S)
    robot.do("robot.set_local_stop(False); robot.set_hold(False); robot.clear_fault()")
    robot.do("camera = sound")
    robot.drives()


def test_nor_does_great_noise_hide_a_stuck_position(site):
    manager, robot = start(site)
    manager.assign(line("a", [0, 900]))
    robot.drives()
    robot.do("import itertools; jumps = itertools.cycle([-0.4, 0.4])\n"
             "last_x, camera = x, lambda at: robot.add_frame(\n"
             "  at, jpeg, [last_x + next(jumps), y, yaw, v, w])")
    state = manager.state(lambda state: "orderStuck" in str(state) or robot.do("x - last_x") > 5)
    assert "localiser" in str(state)


def test_a_position_that_is_stuck_but_for_its_noise_ends_the_order(site):
    manager, robot = start(site)
    robot.do("camera = lambda at: robot.add_frame(at, jpeg, [random.gauss(0, 0.01), y, yaw, v, w])")
    manager.assign(line("a", [0, 900]))
    state = manager.state(lambda state: "orderStuck" in str(state) or robot.do("x") > 4)
    assert "localiser" in str(state) and robot.do("x") > 1
