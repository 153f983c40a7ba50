"""Leases that only just join, on a base of the library's user that takes renewals."""
import random
import signal
import time

from rig import Kserve, need, steady, wait_for
from rig.recording import RENEWAL, RecordingRobot

CRUISE = 500000


def test_a_robot_blends_and_renews_and_never_jerks_its_wheels(site):
    def policy(_):
        time.sleep(random.uniform(0.36, 0.44))
        return {"actions": steady(CRUISE / 1e6)}

    site.server(Kserve(policy).url, slots=16)
    robot = RecordingRobot(site, renews=1)
    robot.tell("task go")

    def pairs():
        commands = robot.commands()
        return zip(commands, commands[1:])

    def held_speed():
        """Joins with so little time to spare that they would have slowed, but for a renewal."""
        origin = robot.commands()[0].until
        renewed = {r.by for r in robot.commands(RENEWAL) if (r.by - origin) % 20000 < 6000}
        return sum(a.until in renewed and b.v >= a.v > 100000 for a, b in pairs())

    def blends():
        """Steps that shed what a full brake would from the last deadline to their tick's end."""
        return sum(0 < a.v - b.v == 4 * (b.by - a.until) < 80000 for a, b in pairs())

    need(wait_for(robot.speed, 30), f"it did not drive: {robot.said()}")
    for _ in range(20):
        time.sleep(random.uniform(0.1, 0.2))
        robot.process.send_signal(signal.SIGSTOP)
        time.sleep(random.uniform(0, 0.012))
        robot.process.send_signal(signal.SIGCONT)
    assert wait_for(lambda: held_speed() >= 2 and blends() >= 2, 30), (held_speed(), blends())
    robot.exit()

    renewals = robot.commands(RENEWAL)
    taken = sorted((c for c in renewals + robot.commands() if c.t <= c.by), key=lambda c: c.t)
    for last, command in zip(taken, taken[1:]):
        wheels = max(0, last.v - 4 * max(0, command.t - last.until))
        assert command.v <= wheels + 30000, (last, command)
        if command in renewals:
            assert (command.v, command.w, command.by) == (last.v, last.w, last.until)
            assert command.until == robot.tick_start(last.until) + 20000
