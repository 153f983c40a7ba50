"""`leash base-test` and leash.BaseTest, each kind of base, and a person at a terminal.

tests/bases has what they measure, in virtual time. Here a stall may spoil a measurement.
"""
import contextlib
import os
import signal
import sys
import threading
import time
import tomllib

import pytest

from rig import BUILD, LEASH, ROOT, isolate, now, wait_for
from rig.keeper import Firmware
from rig.orders import Desk
from rig.basics import HostStalled
from rig.ros import HOLD, LIMIT, STOP, Node
from rig.stalls import Stalls

ON_THE_EXAMPLES_BODY = f"""
import sys, threading, time, leash
sys.path.append("{ROOT}/examples/pillars")
from body import COMMAND, Body
body = Body(leash.now(), open("track", "w"))
test = leash.BaseTest("r.toml", leash.descriptor_base(body.port, COMMAND, obeys_deadlines=True))
def read_encoders():
    while not time.sleep(0.01):
        body.run_until(leash.now())
        test.add_odometry(body.time, *body.encoders())
threading.Thread(target=read_encoders, daemon=True).start()
try:
    print(test.run(trials=1))
except RuntimeError as refusal:
    print(refusal)
    sys.exit(2)  # As the command does.
"""


class Person:
    def __init__(self, site, *command):
        self.site, self.holds, self.stalls, self.began = site, False, Stalls(), now()
        self.keys, terminal = os.openpty()
        self.process = site.spawn(
            "test", *command or [BUILD / "leash-robot", "base-test", "r.toml", "--trials", 1],
            stdin=terminal)
        assert wait_for(lambda: "Type one of these words" in self.said(), 60), self.said()
        threading.Thread(target=self._repeat, daemon=True).start()

    def _repeat(self):
        with contextlib.suppress(OSError):
            while not time.sleep(0.03):
                os.write(self.keys, b" " * self.holds)

    def said(self):
        return self.site.said("test")

    def agrees(self, word="lifted", holds=True):
        os.write(self.keys, f"{word}\n".encode())
        assert wait_for(lambda: "Hold the space bar" in self.said(), 60), self.said()
        self.holds = holds
        return self

    def advice(self):
        status = self.process.wait(200)
        if status == 2 and self.stalls.any(self.began, now()):
            raise HostStalled(f"the host stalled, and then: {self.said().splitlines()[-1]}")
        assert status == 0, self.said()
        return tomllib.loads("[limits]" + self.said().partition("[limits]")[2])


def test_a_keeper_is_driven_only_while_a_person_holds_the_key(site):
    firmware = Firmware(site)
    site.robot_config("r", rest=firmware.config)
    assert site.spawn("script", LEASH, "base-test", "r.toml").wait(60) == 2
    assert "needs a person at a terminal" in site.said("script")
    person = Person(site).agrees(holds=False)
    os.write(person.keys, b" " * 50)  # As if pasted.
    assert firmware.wait_for(lambda: len(firmware.commands) > 50, 60)
    assert not any(command.v or command.w for command in firmware.commands)
    person.holds = True
    assert set(person.advice()["limits"]) == {"max_speed", "brake", "max_turn_rate", "turn_brake"}
    assert max(step.v for step in firmware.steps()) == 1
    firmware.check_envelope()


@pytest.mark.parametrize("stamps", [0, 1])
def test_a_ros_base_with_early_odometry_gets_a_config_that_the_bridge_takes(make_site, stamps):
    isolate()
    site = make_site()
    base = Node(site, False, {}, ()).do("base", 1)
    base.do("set", "reads_stamps", stamps).do("set", "odom_lead", -0.04)
    ros = "[ros]\ncmd_vel_timeout_ms = 50\nbase_limiter = true\n" * stamps
    site.robot_config("r", rest=ros)
    limits = Person(site).agrees().advice()["limits"]
    assert limits["base_timeout_ms"] >= 50
    assert max(float(rest.split()[0]) for _, rest in base.of("cmd")) == 1
    site.robot_config("r", limits="\n".join(f"{key} = {value}" for key, value in limits.items()),
                      rest=ros)
    assert site.leash("robot", "r.toml", "--check").returncode == 0


def test_late_or_tapped_keys_move_nothing(site):
    firmware = Firmware(site)
    site.robot_config("r", rest=firmware.config)
    person = Person(site).agrees(holds=False)
    assert firmware.wait_for(lambda: len(firmware.commands) > 100, 60)
    for keys, times in (1, 2), (40, 10):  # Two taps, and what a stalled link has saved up.
        for _ in range(times):
            os.write(person.keys, b" " * keys)
            time.sleep(0.08)
        count = len(firmware.commands)
        assert firmware.wait_for(lambda: len(firmware.commands) > count + 50, 60)
        assert not any(command.v or command.w for command in firmware.commands)
    person.holds = True
    assert firmware.wait_for(lambda: any(command.v for command in firmware.commands), 60)


@pytest.mark.parametrize("ending", ["ctrl-z", "signal", "hang-up", "stop topic", "hold", "limit"])
def test_each_way_of_ending_leaves_the_wheels_told_to_stand(make_site, ending):
    isolate()
    site = make_site()
    base = Node(site, False, {}, ()).do("base", 1).pub(STOP).pub(HOLD).pub(LIMIT)
    site.robot_config("r")
    person = Person(site, LEASH, "base-test", "r.toml", "--trials", 100).agrees()
    assert wait_for(lambda: any(float(rest.split()[0]) for _, rest in base.of("cmd")), 60)
    {"ctrl-z": lambda: os.write(person.keys, b"\x1a"),
     "signal": lambda: person.process.send_signal(signal.SIGTERM),
     "hang-up": lambda: os.dup2(os.open(os.devnull, os.O_WRONLY), person.keys),
     "stop topic": lambda: base.repeat(STOP, 10, True),
     "hold": lambda: base.repeat(HOLD, 10, True),
     "limit": lambda: base.repeat(LIMIT, 10, 0.2)}[ending]()
    assert person.process.wait(60) == 2, person.said()
    assert (wait_for(lambda: base.of("cmd")[-1][1].startswith("0.000000 0.000000"), 10)
            or person.stalls.any(person.began, now()))  # A command that is late is not delivered.


def test_a_python_program_tests_its_own_base_on_the_floor(site):
    site.robot_config("r")
    advice = Person(site, sys.executable, "-Bc", ON_THE_EXAMPLES_BODY).agrees("floor").advice()
    assert "base_timeout_ms" not in advice["limits"] and advice["odometry"]["lag_ms"] >= 60
    rows = (site.folder / "track").read_text().splitlines()[:-1]
    assert 0.3 < max(abs(float(row.split()[1])) for row in rows) < 3


def refusal(site):
    name = f"test-{len(site.started)}"
    assert site.spawn(name, LEASH, "base-test", "r.toml", stdin=os.openpty()[1]).wait(60) == 2
    return site.said(name)


@pytest.mark.parametrize("file, words", [
    ("r.log/held", "a hold"), ("r.log.restraints/speed_limit=0.3", "a limit of 0.3 m/s"),
    ("r.log/stopped.leash.stop", "a stop"), ("r.log/restraints.json", "a stop")])
def test_it_is_refused_under_a_saved_restraint(make_site, file, words):
    isolate()
    site = make_site()
    site.robot_config("r")
    (site.folder / file).parent.mkdir()
    site.write(file, "")
    assert words in refusal(site)


def test_it_is_refused_while_the_robot_runs_and_under_an_order(make_site):
    isolate()
    site = make_site()
    site.robot_config("r", limits="base_timeout_ms = 50")
    robot = site.spawn("robot", LEASH, "robot", "r.toml")
    assert wait_for(lambda: "started" in site.said("robot"), 60)
    assert "stop the robot" in refusal(site)
    Desk(site).give("hold", "--all", why="a loose wheel")
    saved = site.folder / "r.log/orders"
    assert wait_for(lambda: saved.exists() and b"a loose wheel" in saved.read_bytes(), 60)
    robot.terminate()
    robot.wait(60)
    assert "a loose wheel" in refusal(site)
