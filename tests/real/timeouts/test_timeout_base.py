"""A base that only knows a timeout rests within 300 ms, through losses and stalls."""
import contextlib
import itertools
import os
import random
import time

import pytest

from rig import need, now, wait_for
from rig.basics import HostStalled
from rig.recording import (AFTER_WRITE, BEFORE_WRITE, FALLING, LOSS, RecordingRobot, now_us,
                           serve_as_told, too_soon)

UNEVEN = dict(hand_min_us=500, hand_max_us=5000)
# With the default limits, this fills the 300 ms.
TIMEOUT = dict(base_timeout_ms=50, expire_after_ms=1500)


def cruises(robot):
    """The speed at which it has settled."""
    def settled():
        speeds = {c.v for c in robot.commands()[-5:]}
        return len(speeds) == 1 and min(speeds) > 700000 and robot.speed()

    speed = wait_for(settled, 30)
    need(speed, f"it did not drive: {robot.said()}")
    return speed


def sleep_until_mid_tick(robot):
    while (us := robot.tick_start(now_us()) + 70000 - now_us()) < 0:
        pass  # The test itself was held up.
    time.sleep(us / 1e6)


def trials(wanted, trial, seconds=45):
    """The results of so many trials. One gives None if a bare timer saw the host stall in it."""
    results, end = [], time.monotonic() + seconds
    while len(results) < wanted and time.monotonic() < end:
        results += [result] if (result := trial()) is not None else []
    if len(results) < wanted // 4:
        raise HostStalled("the host stalled in nearly every trial")
    return results


def ms_until_rest(robot, began, top):
    """From the first tick with no lease. The wheels rest by the first command that no other
    follows in time. None if a gap between plans had begun the stop before the trial did."""
    got = [c for c in robot.commands() if c.t > began - 40000]
    if not got or got[0].v != top:
        return None
    lost = [t for t, *_ in robot.entries(LOSS) if t > began]
    last_planned = max([c.t for c in got if c.v == top] + lost)
    rests = [c.t + (50000 + c.v / 4 if c.v else 0) for c in got]
    rest = next(r for r, c in zip(rests, got[1:] + [None]) if not c or c.t >= r)
    return round((rest - robot.tick_start(last_planned) - 20000) / 1e3)


def test_plans_are_slowed_to_leave_20_ms_and_the_robot_says_so(site):
    serve_as_told(site)
    robot = RecordingRobot(site, TIMEOUT)
    robot.tell("task v=1 w=0.5")
    robot.reaches(920000)
    assert robot.exit() == 0
    assert max((c.v, c.w) for c in robot.commands()) == (920000, 460000)
    assert "plans are slowed to 0.92 m/s and 1.38 rad/s" in robot.said()


def test_a_loss_a_stall_and_a_freeze_in_one_stop(site):
    serve_as_told(site)
    robot = RecordingRobot(site, TIMEOUT, says_left=1)
    robot.tell("task v=1 w=0")

    def trial():
        top = cruises(robot)
        sleep_until_mid_tick(robot)
        began = now_us()
        robot.tell("fail", "sleep 20000", "stop 1", "sleep 40000",
                   f"aim {BEFORE_WRITE} {FALLING} 11000 0", "await 100000", "sleep 1000",
                   f"aim {AFTER_WRITE} {FALLING} 500000 0", "sleep 100000", "aim 0 0 0 0")
        time.sleep(1.2)
        took = ms_until_rest(robot, began, top)
        robot.tell("stop 0")
        return took if robot.unasked_stall(began - 40000, began + 400000) < 700 else None

    assert max(trials(6, trial)) <= 300


@pytest.mark.parametrize("fault", ["fail", "sleep 0"])
def test_an_uneven_link(site, fault):
    serve_as_told(site)
    robot = RecordingRobot(site, TIMEOUT, **UNEVEN)
    robot.tell("task v=1 w=0")
    time.sleep(6)  # The link has been as quick as it will be.

    def trial():
        top = cruises(robot)
        sleep_until_mid_tick(robot)
        began = now_us()
        robot.tell(fault, "sleep 20000", "stop 1")
        time.sleep(0.55)
        took = ms_until_rest(robot, began, top)
        robot.tell("stop 0")
        return took if robot.stalled(began - 40000, began + 400000) < 700 else None

    assert max(trials(20, trial)) <= 300


def test_a_lost_brake_on_an_uneven_link_crowds_no_step(site):
    serve_as_told(site)
    limits = dict(base_timeout_ms=100, max_speed=0.72, max_turn_rate=1, expire_after_ms=1500)
    robot = RecordingRobot(site, limits, **UNEVEN)
    robot.tell("task v=0.72 w=0")
    time.sleep(6)

    def trial():
        robot.reaches(720000)
        began = now_us()
        robot.tell("stop 1", "sleep 40000", "fail", "sleep 400000", "stop 0")
        time.sleep(0.5)
        brake = [c for c in robot.commands() if began < c.t < began + 400000 and c.v]
        if robot.stalled(began, began + 400000) < 700 and len(brake) > 1:
            return round(max(map(too_soon, brake, brake[1:])) / 1e3, 1)

    worst = trials(20, trial)
    assert sum(ms > 1.5 for ms in worst) < 2, worst


POLLED = """
def make_base():
    return leash.descriptor_base(os.open("commands", os.O_WRONLY), "{linear_m_s} {angular_rad_s} ")

def odometry():
    pass

def obey():
    for line in open("wheels"):
        at, speed, stop = map(float, line.split())
        robot.set_local_stop(bool(stop))
        robot.add_odometry(at, speed, 0)

def started():
    threading.Thread(target=obey, daemon=True).start()
"""


def test_a_controller_that_polls_a_pipe_and_once_skips_22_ms_of_reads(site):
    period, got, woke = 0.0067, [(0, 0)], []
    for name in "commands", "wheels":
        os.mkfifo(site.folder / name)
    pipe = os.open(site.folder / "commands", os.O_RDONLY | os.O_NONBLOCK)
    wheels = os.open(site.folder / "wheels", os.O_RDWR)
    serve_as_told(site)
    site.robot("v=1", POLLED, limits="expire_after_ms = 1500\nbase_timeout_ms = 50")
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO | os.SCHED_RESET_ON_FORK, os.sched_param(30))

    def poll(stop, reads=True):
        time.sleep(period - now() % period)
        with contextlib.suppress(BlockingIOError):
            words = os.read(pipe, 999).split() if reads else []
            got.extend((now(), float(v)) for v in words[::2])
        woke.append(now())
        at, speed = got[-1]
        left = max(0, speed - 4 * max(0, now() - at - 0.05))
        os.write(wheels, f"{now()} {left} {stop}\n".encode())

    def trial():
        end = now() + 30
        while len(speeds := {speed for _, speed in got[-10:]}) > 1 or min(speeds) < 0.9:
            need(now() < end, "it did not drive")
            poll(0)
        began, top = now(), min(speeds)
        woke[:] = [began]
        skips = began + random.uniform(0.04, 0.1)
        while now() < began + 0.6:
            poll(1, not skips < now() < skips + 0.022)
        since = [(at, speed) for at, speed in got if at > began and speed < top]
        brake = list(itertools.takewhile(lambda command: command[1] > 0, since))
        if brake and max(b - a for a, b in zip(woke, woke[1:])) < period + 0.003:
            rests = [brake[-1][0] + 0.05 + brake[-1][1] / 4] + [at for at, v in since if not v]
            return round((min(rests) - brake[0][0]) * 1e3)

    assert max(trials(25, trial)) <= 300
