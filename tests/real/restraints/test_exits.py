"""What a robot saves and reports as it ends, on a card that is slow or hangs."""
from time import sleep

import pytest

from rig import ROOT, Kserve, now, run, slow, steady, wait_for
from rig.verdicts import promise

HERE = ROOT / "tests/real/restraints"


@pytest.fixture
def slow_card(site):
    run("gcc", "-shared", "-fPIC", HERE / "slow_card.c", "-o", "slow_card.so", cwd=site.folder)
    return "env", "LD_PRELOAD=./slow_card.so"


def test_a_hold_a_limit_and_a_pin_outlast_an_exit(site, slow_card):
    site.server(Kserve(slow(0.05, steady(0.5))).url)
    first = site.spawn("first", *slow_card, site.compile(HERE / "exits_held.cpp"),
                       site.robot_config("robot-1"))
    assert first.wait(60) == 0
    assert (site.folder / "robot-1.log.restraints/held").exists()
    robot = site.robot()
    assert len(robot.do("robot.restraints()")) == 2
    robot.do("robot.set_hold(False)")
    assert wait_for(lambda: "attached to" in robot.said(), 30)
    attached = now()
    assert wait_for(lambda: len(robot.ticks(attached)) > 200, 30)
    with promise():
        assert robot.metres() == 0
    assert 'a pin to "nav/2" stands' in robot.said()
    robot.do("robot.set_model('')")
    assert robot.drives().exit() == 0
    robot.start()
    robot.drives()


def test_a_robot_whose_log_hangs_exits_and_tells_of_no_done(site, slow_card):
    def policy(_):
        if not (site.folder / "arrived").exists():
            sleep(0.05)
            return {"actions": steady(0.5), "done": [0.0]}
        site.write("hung", "")
        return {"actions": steady(0), "done": [1.0]}

    site.server(Kserve(policy).url)
    robot = site.robot(prefix=slow_card).drives()
    site.write("arrived", "")
    assert wait_for(lambda: not robot.do("robot.tasks()"), 30)
    assert robot.exit() == 0
    assert [state for _, _, state, _ in robot.events("end")] == ["DROPPED"]
    assert not any(values["done"] for _, _, values, _ in robot.events("answer"))
