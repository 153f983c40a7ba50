"""What a ROS robot says while it waits for its nodes, or for its disk."""
from time import sleep

from rig import ROOT, Kserve, run, steady, wait_for
from rig.ros import STATUS, STOP, RosRobot


def halts_for(robot, code):
    return wait_for(lambda: ((robot.state() or {}).get("halt") or {}).get("code") == code, 40)


def test_only_a_pressed_stop_is_called_a_local_stop(site):
    robot = RosRobot(site)
    robot.instruct()
    assert halts_for(robot, "awaits_nodes") and halts_for(robot, "stop_source_lost")
    scanner = robot.stop_node()
    assert robot.drives()
    assert "local stop" not in site.leash("log", "show", robot.log).stdout
    scanner.repeat(STOP, 10, True)
    assert halts_for(robot, "local_stop")


def on_a_bad_card(site, monkeypatch, **how):
    run("gcc", "-shared", "-fPIC", ROOT / "tests/real/restraints/slow_card.c", "-o", "card.so",
        cwd=site.folder)
    robot = RosRobot(site, **how)
    robot.stop()
    with monkeypatch.context() as changed:
        changed.setenv("LD_PRELOAD", "./card.so")
        robot.start()
    return robot


def test_an_exit_that_a_failed_disk_cannot_log_is_no_success(site, monkeypatch):
    robot = on_a_bad_card(site, monkeypatch)
    robot.stop_node(), robot.instruct()
    assert robot.drives(60)
    site.write("failed", "")
    robot.stop()
    assert robot.bridge.returncode == 3 and "records may be lost" in robot.said()


def test_a_hung_disk_holds_back_the_ends_of_tasks_but_not_the_exit(site, monkeypatch):
    def policy(_):
        sleep(0.05)
        if done := (site.folder / "arrived").exists():
            site.write("hung", "")
        return {"actions": steady(0.5), "done": [float(done)]}

    robot = on_a_bad_card(site, monkeypatch, model=Kserve(policy))
    robot.stop_node()
    lists = robot.node().listen("/leash/task_list")
    robot.once("/leash/task", '{"id": "a", "instruction": "go"}')
    assert robot.drives(60)
    hung = site.write("hung", "")
    robot.once("/leash/task", '{"id": "a", "cancel": true}')
    assert "cancelled" not in str(robot.base.heard(STATUS))
    hung.unlink()
    assert wait_for(lambda: "cancelled" in str(robot.base.heard(STATUS)), 30)

    robot.instruct()
    assert robot.drives(60)
    site.write("arrived", "")
    assert halts_for(robot, "log_stalled")
    robot.once("/leash/task", '{"id": "none", "cancel": true}')  # A list follows each status.
    assert "aisle" in str(lists.heard("/leash/task_list")[-1])
    robot.stop()
    assert robot.bridge.returncode == 3 and "its disk does not answer" in robot.said()
