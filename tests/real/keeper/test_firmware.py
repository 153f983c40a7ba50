"""A real robot process drives the keeper's firmware, through what can go wrong between them."""
import itertools
import os
import random
import re
import signal
import time
from pathlib import Path

import pytest

from rig import Kserve, now, run, slow, steady, wait_for
from rig.basics import ROOT
from rig.keeper import COMMAND, EASE, SETUP, Firmware, at_once, fields
from rig.verdicts import promise

LONG_LEASES = "expire_after_ms = 1500"
# To the robot's process, its clock gains on the crystal as fast as chrony can make it.
SLEWED = r"""
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  int result = syscall(SYS_clock_gettime, clock, time);
  long long ns = (time->tv_sec * 1000000000LL + time->tv_nsec) / 13 * 12;
  if (clock == CLOCK_MONOTONIC_RAW) *time = (struct timespec){ns / 1000000000, ns % 1000000000};
  return result;
}
"""


def start(site, firmware, speed=1.0, limits=LONG_LEASES, prefix=()):
    site.server(Kserve(slow(0.05, steady(speed, speed, steps=40))).url, slots=4)
    return site.robot(setup=SETUP, limits=limits, rest=firmware.config, prefix=prefix)


def says(robot, words):
    return wait_for(lambda: words in robot.said(), 30)


def pause(process):
    """Gives a time by which it had stopped."""
    process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WNOWAIT)
    return now()


def check_stop(firmware, robot):
    robot.do("robot.set_local_stop(True)")
    pressed = now()
    time.sleep(0.4)
    firmware.reaches(0)
    assert firmware.last_moved(pressed) <= pressed + 0.3
    robot.do("robot.set_local_stop(False)")


def check_log(firmware, robot):
    """It confirms no moving command that the keeper did not take, and lacks none that it took."""
    assert robot.exit() == 0
    took = iter(round(command.v, 6) for _, command in firmware.taken() if command.v)
    rows = robot.logged()
    confirmed = [round(float(row["v"]), 6) for row in rows if row["confirmed"] == "1"]
    assert len(confirmed) > 20 and all(speed in took for speed in confirmed if speed)
    # Only a tick's command is sent twice. One between ticks repeats a speed that is in the log.
    moving = [command for _, command in firmware.taken() if command.v]
    assert len(rows) >= sum(command[1:3] in firmware.copied for command in moving)
    once = {command[1:3] for command in moving} - firmware.copied
    assert not any((boot, number + 1) in once for boot, number in once), "one renewal a tick"
    speeds = {round(float(row["v"]), 6) for row in robot.rows()}
    with promise():
        assert {round(command.v, 6) for command in moving} <= speeds


@pytest.mark.parametrize("medium", ["serial", "udp"])
def test_it_drives_stops_and_gives_odometry(site, medium):
    firmware = Firmware(site, medium)
    robot = start(site, firmware)
    for _ in range(3):
        firmware.reaches(1)
        check_stop(firmware, robot)
    assert robot.do("robot.odometry().y_m") > 0.05
    check_log(firmware, robot)
    firmware.check_envelope()


def test_the_wheels_turn_between_ticks_at_both_ends_of_a_lease(site):
    def turns():
        """How often they rose after a lease's last tick, and before the first of the next."""
        taken = firmware.taken()
        late = early = 0
        for (at, command), (then, after) in zip(taken, taken[1:]):
            seconds = (then.clock - at.clock) / 1e6
            late += command.runs_out and after.runs_out and at.v - then.v < 4 * seconds - 0.01
        for (_, brake), (at, command), (then, _) in zip(taken, taken[1:], taken[2:]):
            early += brake.v == 0 and command[1:3] not in firmware.copied and then.v > at.v > 0
        return late, early

    firmware, dice = Firmware(site), random.Random(1)
    site.server(Kserve(slow(0.24, lambda: time.sleep(dice.uniform(0, 0.06)) or steady(1.0))).url)
    robot = site.robot(setup=SETUP, limits="", rest=firmware.config)
    assert firmware.wait_for(lambda: time.sleep(1) or min(turns()) >= 3, 60), turns()
    check_stop(firmware, robot)
    check_log(firmware, robot)
    firmware.check_envelope()


def test_a_frozen_board_leaves_the_wheels_to_stop_in_time(site):
    firmware = Firmware(site)
    robot = start(site, firmware)
    for _ in range(4):
        firmware.reaches(1)
        frozen = pause(robot.process)
        time.sleep(0.7)
        firmware.reaches(0)
        assert firmware.last_moved(frozen) <= frozen + 0.3
        robot.process.send_signal(signal.SIGCONT)
    check_log(firmware, robot)
    firmware.check_envelope()


def test_a_command_that_is_written_after_a_freeze_moves_nothing(site):
    def freeze_before_the_write(frame):
        if fields(frame)[0] != COMMAND or firmware.commands[-1].v != 1 or firmware.is_copy:
            return at_once(frame)
        firmware.down = lambda other: [(0.7 if other == frame else 0, other)]
        robot.process.send_signal(signal.SIGSTOP)
        held.append(firmware.commands[-1])
        return [(0.7, frame)]

    firmware, held = Firmware(site), []
    robot = start(site, firmware)
    for count in range(1, 7):
        firmware.reaches(1)
        firmware.down = freeze_before_the_write
        assert firmware.wait_for(lambda: len(held) == count, 20)
        time.sleep(0.8)
        firmware.reaches(0)
        robot.process.send_signal(signal.SIGCONT)
    assert says(robot, "discarded")
    with promise():
        assert not {command for _, command in firmware.taken()} & set(held)
    firmware.check_envelope()


def test_a_controller_that_stalls_takes_no_stale_command(site):
    firmware = Firmware(site)
    robot = start(site, firmware, 0.8)
    firmware.reaches(0.8)
    pause(firmware.process)
    time.sleep(1)
    assert says(robot, f"the keeper on {site.folder}/tty does not answer")
    firmware.process.send_signal(signal.SIGCONT)
    woken = now()
    assert firmware.wait_for(lambda: any(sent.v == 0.8 for _, sent in firmware.taken(woken)), 30)
    assert max(sample.at - command.sent for sample, command in firmware.taken()) < 0.03
    assert "pushed" not in robot.said()


def test_a_link_that_quickens_crowds_no_step(site):
    def one_is_quick(frame):
        braking = fields(frame)[0] == COMMAND and firmware.commands[-1].v == 0
        quick = braking and not firmware.is_copy and next(brakes) == 3
        return [(0.0001 if quick else 0.0027, frame)]

    firmware = Firmware(site)
    robot = start(site, firmware)
    for _ in range(4):
        firmware.down = lambda frame: [(0.0027, frame)]
        firmware.reaches(1)
        brakes, firmware.down = itertools.count(), one_is_quick
        check_stop(firmware, robot)
    firmware.check_envelope()


def test_a_controller_that_polls_crowds_no_step(site):
    """Such a poll leaves QEMU too little of a tick. KeeperTrial has one that never lets up."""
    firmware = Firmware(site)
    robot = start(site, firmware, 0.8)
    for _ in range(10):
        firmware.down = at_once
        firmware.reaches(0.8)
        firmware.down = lambda frame: [(1 / 60 - now() % (1 / 60), frame)]
        check_stop(firmware, robot)
    firmware.check_envelope()


def test_a_command_whose_frame_is_lost_is_still_taken(site):
    def lose_the_first(frame):
        return [] if fields(frame)[0] == COMMAND and not firmware.is_copy else at_once(frame)

    firmware = Firmware(site)
    firmware.down = lose_the_first
    robot = start(site, firmware)
    firmware.reaches(1)
    check_stop(firmware, robot)
    check_log(firmware, robot)
    firmware.check_envelope()


def test_lost_doubled_and_damaged_frames_cost_only_time(site):
    def spoil(frame):
        draw, spoilt = dice.random(), bytearray(frame)
        spoilt[dice.randrange(2, len(frame) - 1)] ^= 1 << dice.randrange(8)
        return ([] if draw < 0.1 else [(0, bytes(spoilt))] if draw < 0.2 else
                [(0, frame), (dice.uniform(0, 0.5), frame)] if draw < 0.3 else at_once(frame))

    firmware, dice = Firmware(site), random.Random(1)
    robot = start(site, firmware)
    for _ in range(5):
        firmware.down = firmware.up = at_once
        firmware.reaches(1)
        firmware.down = firmware.up = spoil
        check_stop(firmware, robot)
        time.sleep(1.5)
    for words in "did not confirm", " as damaged", " as out of order", "arrived damaged":
        assert says(robot, words)
    assert max(sample.at - command.sent for sample, command in firmware.taken()) < 0.03
    assert "pushed" not in robot.said()
    check_log(firmware, robot)
    firmware.check_envelope()


def test_after_a_reset_it_ramps_from_rest_and_takes_nothing_from_before(site):
    def keep(frame):
        kept.append(frame)
        return at_once(frame)

    firmware, kept = Firmware(site), []
    robot = start(site, firmware)
    for boot in 2, 3, 4:
        firmware.down = keep
        firmware.reaches(1)
        stale = [frame for frame in kept if fields(frame)[0] == COMMAND][-1]
        firmware.down = lambda frame: [(0, frame), (0, stale)]
        firmware.monitor("system_reset")
        assert firmware.wait_for(
            lambda: any(one.boot == boot and one.v for one in firmware.samples()), 30)
        assert next(command.v for one, command in firmware.taken()
                    if one.boot == boot and command.v) <= 0.03
    assert says(robot, "was reset") and says(robot, "as from before its reset")
    firmware.check_envelope()


def test_a_port_is_kept_from_others_and_opened_again_if_it_is_unplugged(site):
    firmware = Firmware(site)
    start(site, firmware, 0.5)
    firmware.reaches(0.5)
    assert says(site.robot(setup=SETUP, rest=firmware.config), "another program has the keeper's")
    firmware.replugging = True
    assert wait_for(lambda: not firmware.replugging, 10)
    plugged = now()
    assert firmware.wait_for(lambda: any(sent.v for _, sent in firmware.taken(plugged + 0.5)), 30)
    assert says(site.robot(setup=SETUP, rest=firmware.config), "another program has the keeper's")


def test_a_link_that_is_too_slow_is_named(site):
    firmware = Firmware(site)
    firmware.down = firmware.up = lambda frame: [(0.012, frame)]
    robot = start(site, firmware, 0.5)
    assert says(robot, "the link is too slow: the last round trip took")
    assert says(robot, "halted: the link to the motor controller's keeper is too slow")
    assert says(robot, " as late")
    assert wait_for(lambda: "keeper is too slow" in site.status().stdout, 30)
    assert not firmware.taken() and "pushed" not in robot.said()
    firmware.down = firmware.up = at_once
    firmware.reaches(0.5)


def test_a_link_that_leaves_no_room_for_a_stall_is_named(site):
    firmware = Firmware(site)
    firmware.down = firmware.up = lambda frame: [(0.0042, frame)]
    robot = start(site, firmware, 0.5)
    assert says(robot, "a stall of under 12 ms can stop the robot; the link is too slow")
    firmware.down = firmware.up = at_once
    assert firmware.wait_for(lambda: "answers quickly enough now" in robot.said(), 30)
    firmware.reaches(0.5)


def test_a_slew_of_the_boards_clock_halts_nothing(site):
    run("gcc", "-shared", "-fPIC", "-o", "slewed.so", site.write("slewed.c", SLEWED),
        cwd=site.folder)
    firmware = Firmware(site, edit=("TIMER_MHZ = 1000", "TIMER_MHZ = 1083"))
    robot = start(site, firmware, 0.5, prefix=["env", f"LD_PRELOAD={site.folder}/slewed.so"])
    firmware.reaches(0.5)
    assert "has a clock that is further off" not in robot.said()


def test_the_keeper_compiles_where_an_int_has_16_bits():
    run("clang-16", "--target=avr", "-mmcu=atmega328p", "-ffreestanding", "-std=c99", "-pedantic",
        "-Wconversion", "-Werror", "-Wno-avr-rtlib-linking-quirks", "-fsyntax-only", "-xc",
        ROOT / "src/keeper/leash_keeper.h")


def test_a_keeper_with_other_limits_is_refused(site):
    firmware = Firmware(site)
    robot = start(site, firmware, limits="brake = 5\nmax_speed = 1.2")
    assert says(robot, "other limits than the config: max_speed is 1 there and 1.2 here, brake is "
                       "4 there and 5 here; change [limits] or the firmware")
    with promise():
        assert not firmware.commands


def test_a_keeper_whose_clock_runs_slow_is_not_driven(site):
    firmware = Firmware(site, edit=("TIMER_MHZ = 1000", "TIMER_MHZ = 2000"))
    robot = start(site, firmware, 0.5)
    assert says(robot, "has a clock that is further off")
    seen = now()
    time.sleep(2)
    assert not any(command.v for command in firmware.commands if command.sent > seen)


def test_a_fork_makes_neither_the_motor_loop_nor_the_ports_reader_wait(site):
    """A thread that takes no page fault cannot be made to. Its first use of a page is one."""
    def faults():
        stats = map(Path.read_text, Path(f"/proc/{robot.process.pid}").glob("task/*/stat"))
        return [stat.split()[9] for stat in stats if re.search("leash-(tick|keeper)", stat)]

    firmware, counts = Firmware(site), []
    robot = start(site, firmware, 0.2)
    for _ in range(10):
        firmware.reaches(0.2)
        counts.append(faults())
        robot.do("os.waitpid(os.fork() or os._exit(0), 0)")
        time.sleep(0.1)
    assert len(counts[0]) == 2 and any(a == b for a, b in zip(counts, counts[1:])), counts


def test_an_eased_stop_is_gentle_and_ends_in_time(site):
    def ease_began():
        """From this speed, the full brake would be a single command of zero."""
        taken = firmware.taken()
        speeds = [command.v for _, command in taken]
        return next((taken[at][0].at for at in range(1, len(taken) - 3)
                     if 0.1 == speeds[at - 1] > speeds[at] > speeds[at + 3] > 0.05), None)

    def plan():
        time.sleep(1.2 if next(plans) % 2 else 0)
        return steady(0.1)

    firmware, plans = Firmware(site), itertools.count()
    site.server(Kserve(slow(0.05, plan)).url)
    site.robot(setup=SETUP, limits="stop_within_m = 0.15", rest=firmware.config)
    began = firmware.wait_for(ease_began, 50)
    assert began
    time.sleep(0.5)
    taken = firmware.taken(began)
    sets_off = [one.at for (_, a), (one, b) in zip(taken, taken[1:]) if b.v > a.v]
    assert not any(one.v for one in firmware.steps(began + 0.3)
                   if one.at < min(sets_off, default=began + 0.4))
    firmware.check_envelope()


def test_no_wheel_speeds_up_for_an_eased_step(site):
    """Each lease ends in mid-rise, so the wheels are slower than the first eased steps."""
    def note(frame):
        if fields(frame)[0] == EASE:
            eased.add(firmware.commands[-1])
        return at_once(frame)

    def from_behind():
        """The wheels' steps under each such command."""
        taken, steps = firmware.taken(), firmware.steps()
        return [[one for one in steps if at.clock < one.clock < then.clock]
                for (at, command), (then, _) in zip(taken, taken[1:])
                if command in eased and 0 < at.v < command.v - 0.005]

    firmware, eased = Firmware(site), set()
    firmware.down = note
    site.server(Kserve(slow(0.3, steady(1.0, 0.5))).url, slots=1)
    site.robot(setup=SETUP, limits="stop_within_m = 0.15", rest=firmware.config)
    assert firmware.wait_for(lambda: time.sleep(0.5) or len(from_behind()) >= 3, 50)
    pairs = [pair for steps in from_behind() for pair in zip(steps, steps[1:])]
    assert pairs and all(step.v <= last.v and step.w <= last.w for last, step in pairs)
    firmware.check_envelope()
