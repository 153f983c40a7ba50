"""Each stop is timed from odometry. Slow ones halt the robot, and lag and noise do not."""
import csv
import json
import re
import time

import pytest

from rig import Kserve, need, now, slow, steady, wait_for
from rig.stalls import Stalls
from rig.verdicts import promise

# The body follows its commands at no more than `rate`. Its odometry is worked out from the times
# of those commands, so no stall of this program can bend it.
BODY = """
import collections
rate, every, delay, smoothing, noise = {rate}, {every}, {delay}, {smoothing}, {noise}
commands, shown, pull, plain_note = collections.deque(), 0.0, 0.0, note

def note(kind, *what):
    if kind == "tick":
        commands.append((leash.now(), what[0], valid_until))
    plain_note(kind, *what)

def odometry():
    pass

def measure():
    global shown
    clock, speed, told, until, dice = leash.now(), 0.0, 0.0, 0.0, random.Random(1)
    while True:
        time.sleep(every)
        stamp = leash.now()
        while clock < stamp - delay:
            clock += 0.001
            while commands and commands[0][0] <= clock:
                _, told, until = commands.popleft()
            wanted = told if clock < until else 0
            speed += max(-rate / 1000, min(rate / 1000, wanted - speed))
            shown += (speed - shown) / max(1, smoothing * 1000)
        robot.add_odometry(stamp, shown + pull + dice.gauss(0, noise) * (abs(shown) > 0.005), 0)

def started():
    threading.Thread(target=measure, daemon=True).start()
"""


def start(site, rate=4, every=0.1, delay=0, smoothing=0, noise=0.01):
    site.server(Kserve(slow(0.05, steady(1.0))).url, slots=4)
    body = BODY.format(rate=rate, every=every, delay=delay, smoothing=smoothing, noise=noise)
    return site.robot(setup=body, limits="expire_after_ms = 1500")


def halted(robot):
    return re.search("halted: the (base takes|base ran|wheels)", robot.said())


def stop_from_top_speed(robot):
    def cruises():
        speeds = [tick[1] for tick in robot.ticks(now() - 0.4)]
        return len(speeds) > 15 and min(speeds) == 1

    need(wait_for(lambda: cruises() or halted(robot), 30), f"it did not drive: {robot.said()}")
    robot.do("robot.set_hold(True)")
    time.sleep(1.3)
    robot.do("robot.set_hold(False)")


def stops_of(site, robot):
    done = site.leash("log", "export", robot.log, "--stops", "stops.csv")
    assert done.returncode == 0, done.stderr
    return list(csv.DictReader((site.folder / "stops.csv").read_text().splitlines()))


def test_a_loaded_robot_that_takes_530_ms_halts_and_says_why_until_it_is_cleared(site):
    robot = start(site, rate=1 / 0.53)
    stalls, began = Stalls(), now()
    for stop in range(5):  # A stall may leave a gap in its odometry, and such a stop is not timed.
        if not halted(robot) and (stop < 2 or stalls.any(began, now())):
            stop_from_top_speed(robot)
    why = "the base takes over 300 ms to stop"
    assert wait_for(lambda: why in robot.said(), 10), robot.said()
    assert wait_for(lambda: why in site.status().stdout, 10)
    assert 0.48 < json.loads(site.status("--json").stdout)["slowest_stop_s"] < 0.7
    assert robot.metres() > (0 if stalls.any(began, now()) else 0.5)  # A stall is a stop too.
    assert robot.exit() == 0

    slowest = max(stops_of(site, robot), key=lambda stop: int(stop["braking_ms"]))
    assert slowest["too_slow"] == "1" and 480 < int(slowest["braking_ms"]) < 580
    assert "which is too slow" in site.leash("log", "show", robot.log).stdout

    restarted = now()
    robot.start(setup=BODY.format(rate=4, every=0.1, delay=0, smoothing=0, noise=0))
    assert wait_for(lambda: len(robot.ticks(restarted)) > 100, 30)
    with promise():
        assert robot.metres(restarted) == 0
    robot.do("robot.clear_fault()")
    robot.drives()


@pytest.mark.parametrize("odometry", [
    dict(every=0.02),
    dict(every=0.1, noise=0.02, delay=0.12),
    dict(every=0.1, noise=0.02, delay=0.03, smoothing=0.08),
], ids=["quick", "late", "filtered"])
def test_a_sound_robot_has_its_stops_timed_and_raises_no_alarm(site, odometry):
    robot = start(site, **odometry)
    for _ in range(7):
        stop_from_top_speed(robot)
    robot.drives()
    assert robot.exit() == 0
    assert not halted(robot), robot.said()
    took = sorted(int(stop["took_ms"]) for stop in stops_of(site, robot)
                  if float(stop["from_v"]) > 0.9)
    lag = odometry.get("delay", 0) + odometry.get("smoothing", 0)
    assert len(took) >= 3 and abs(took[len(took) // 2] - 250 - 1000 * lag) < 60, took


@pytest.mark.parametrize("before, after", [("set_task('')", "set_task('go')"),
                                           ("set_local_stop(True)", "set_local_stop(False)")])
def test_a_blocked_robot_may_be_pulled_free(site, before, after):
    robot = start(site, rate=0, every=0.02)
    need(wait_for(lambda: robot.do("(halt := robot.halt()) and halt.code == 'base_astray'"), 30),
         f"it was never blocked: {robot.said()}")
    robot.do(f"robot.{before}")
    robot.do("pull = -0.4")
    time.sleep(1)
    robot.do("rate, pull = 4, 0")
    robot.do(f"robot.{after}")
    freed = now()
    assert wait_for(lambda: robot.metres(freed) > 0.5, 30), robot.said()
