"""`leash robot` drives a keeper's firmware, with its camera, orders and stops on ROS."""
import signal
import time

from rig import now, wait_for
from rig.keeper import Firmware
from rig.ros import STOP, RosRobot


def test_a_paused_controller_moves_on_no_old_command(site):
    firmware = Firmware(site)
    robot = RosRobot(site, limits="", rest=firmware.config)
    scanner, _ = robot.stop_node(), robot.instruct()
    firmware.reaches(0.5)
    firmware.process.send_signal(signal.SIGSTOP)
    time.sleep(0.3)
    scanner.repeat(STOP, 10, True)
    time.sleep(1.7)
    assert wait_for(lambda: "the local stop is on" in robot.said(), 30), robot.said()
    woken = now()
    firmware.process.send_signal(signal.SIGCONT)
    assert wait_for(lambda: len(firmware.taken(woken)) > 50, 30)
    assert not [command for _, command in firmware.taken(woken) if command.v]
    assert firmware.last_moved(woken) == woken

    scanner.repeat(STOP, 10, False)
    firmware.reaches(0.5)
    assert not robot.commands() and "cannot drive for want of /odom" not in robot.said()
