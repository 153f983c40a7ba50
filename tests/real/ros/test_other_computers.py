"""Another computer undoes only what it names."""
from time import sleep

from rig import now, other_computer, run, wait_for
from rig.ros import HOLD, INSTRUCTION, LIMIT, RELEASE, STATUS, STOP, TASK, RosRobot, WallClock
from rig.verdicts import promise


def driving_robot(site, fast=False):
    there = other_computer(site)
    sleep(1.5)  # Until the link counts as running.
    robot = RosRobot(site, subnet=True, fast=fast)
    robot.stop_node(), robot.instruct()
    assert robot.drives(), robot.said()
    return robot, there


def test_a_node_that_was_born_in_an_outage_lifts_no_later_hold(site):
    clock = WallClock(site)
    clock.step(8)
    robot, there = driving_robot(site)
    run(*there, "tc", "qdisc", "add", "dev", "wifi", "root", "pfifo", "limit", "0")
    console = robot.node(clock.env, there).pub(HOLD, latched=True).say(HOLD, False)
    born = now()
    sleep(2)
    robot.once(HOLD, True)
    assert robot.rests()
    sleep(max(0, born + 7.7 - now()))
    run(*there, "tc", "qdisc", "del", "dev", "wifi", "root")
    console.match(HOLD)
    assert robot.watch(5) == 0
    console.pub(RELEASE).match(RELEASE).say(RELEASE, robot.restraint("software")["release"])
    assert robot.drives()


def test_its_restraints_outlast_local_lifts_and_a_restart_and_end_by_name(site):
    robot, there = driving_robot(site, fast=True)
    console = robot.node(prefix=there).pub(LIMIT).pub(RELEASE).match(LIMIT).match(RELEASE)
    robot.once(HOLD, True, prefix=there)
    hold = robot.restraint("other_computer")
    assert hold["text"] == "a hold from another computer, at 10.200.0.2"
    console.say(LIMIT, 0.2)
    assert wait_for(lambda: robot.state()["speed_limit"] == 0.2, 15)
    assert robot.rests()
    held = now()
    robot.once(HOLD, False), robot.once(LIMIT, 0), robot.once(HOLD, False, prefix=there)
    robot.stop()
    robot.start()
    robot.catch_up()
    assert wait_for(lambda: robot.restraint("other_computer")["id"] != hold["id"], 15)
    console.say(RELEASE, hold["release"])
    assert wait_for(lambda: "no restraint has the id" in robot.said(), 15)
    with promise():
        assert robot.metres(held) == 0
    console.say(RELEASE, robot.restraint("other_computer")["release"])
    assert robot.drives(speed=0.15)
    sleep(1)
    with promise():
        assert robot.top_speed(held) <= 0.2
    console.say(LIMIT, 0)
    assert robot.drives(speed=0.5)
    robot.stop()
    shown = site.leash("log", "show", robot.log).stdout
    assert "it is held (a hold from another computer, at 10.200.0.2)" in shown


def test_its_stop_ends_by_name_and_its_task_names_the_park_that_it_ends(site):
    robot, there = driving_robot(site)
    robot.once(STOP, True, prefix=there)
    assert robot.rests()
    robot.once(RELEASE, "stop", prefix=there)
    assert robot.watch(1) == 0
    robot.once(RELEASE, robot.restraint("hand")["release"], prefix=there)
    assert robot.drives()

    before_park = robot.state()["tasks_id"]
    robot.once(INSTRUCTION, "")
    assert robot.rests() and robot.state()["parked"]
    parked = now()
    robot.once(INSTRUCTION, "go on", prefix=there)
    dispatcher = robot.node(prefix=there).pub(TASK).match(TASK)

    def answer(name, **more):
        def statuses():
            dispatcher.say(TASK, {"id": name, "instruction": "go to dock 2"} | more)
            sleep(0.3)
            return [each["state"] for each in robot.base.heard(STATUS) if each["id"] == name]
        return wait_for(statuses, 15)[0]

    assert answer("a") == answer("b", replaces=before_park) == "refused"
    with promise():
        assert robot.metres(parked) == 0
    assert answer("a2", replaces=robot.state()["tasks_id"]) == "accepted"
    assert robot.drives()

    # A node on the robot names nothing, though its task takes many packets.
    robot.node().pub(TASK).match(TASK).say(TASK, '{"id": "c", "instruction": "go"}' + " " * 60_000)
    assert wait_for(lambda: [each["state"] for each in robot.base.heard(STATUS)
                             if each["id"] == "c"], 15) == ["accepted"]
