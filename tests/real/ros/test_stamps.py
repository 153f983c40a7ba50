"""With cmd_vel_timeout_ms, a base that counts its timeout from the stamp obeys each deadline."""
import pytest

from rig import Kserve, slow, steady, wait_for
from rig.ros import RosRobot

TIMEOUT = 0.04
STAMPS = "cmd_vel_timeout_ms = 40\nbase_limiter = true"
CONTROLLER = "/diff_drive_controller"
# From an image's stamp: the expiry, less the controller's period and image_stamp_lag_ms.
LEASE = 0.5 - 0.01 - 0.03


def test_a_leases_last_command_times_out_at_its_expiry(site):
    def at_expiries():
        """Any other command times out a whole tick after the one before it."""
        ends = [at - age + TIMEOUT for at, v, _, age in robot.commands() if v]
        expiries = [at + LEASE for at, _ in robot.camera.of("exposed")]
        return [end for before, end in zip(ends, ends[1:]) if end - before < 0.018
                and any(abs(end - expiry) < 0.001 for expiry in expiries)]

    robot = RosRobot(site, ros=STAMPS, model=Kserve(slow(0.3, steady(0.5))), slots=1)
    robot.camera.do("set", "image_delay", 0.001)
    robot.stop_node(), robot.instruct()
    assert wait_for(lambda: len(at_expiries()) >= 10, 60), robot.said()
    assert min(age for *_, age in robot.commands()) >= 0, "no stamp is in the future"


@pytest.mark.parametrize("fast", [False, True])
def test_a_robot_drives_only_while_its_controller_has_the_stated_timeout(site, fast):
    def is_refused(seconds):
        words = f"{CONTROLLER} has a cmd_vel_timeout of {seconds} s, but cmd_vel_timeout_ms is 40"
        return wait_for(lambda: words in robot.said(), 60)

    robot = RosRobot(site, ros=STAMPS, fast=fast, controller=CONTROLLER)
    robot.base.do("set", "cmd_vel_timeout", 0.5).do("parameters", CONTROLLER)
    assert is_refused(0.5), robot.said()
    robot.stop_node(), robot.instruct()
    robot.catch_up()
    assert not robot.drives(3, speed=0.001)

    robot.base.do("set", "cmd_vel_timeout", TIMEOUT)
    assert robot.drives(60), robot.said()
    assert wait_for(lambda: "cmd_vel works now" in robot.said(), 60), robot.said()

    robot.base.do("set", "cmd_vel_timeout", 0)  # That turns the timeout off.
    assert is_refused(0), robot.said()
    assert robot.rests()
