"""A robot keeps its keeper through what else happens to the port."""
import os
import signal
import termios

from rig import isolate, nft, now, run, wait_for
from rig.keeper import SETUP, Firmware
from rig.network import other_computer


def commands_come(firmware):
    since = now()
    return wait_for(lambda: len(firmware.taken(since)) > 10, 30)


def test_no_child_keeps_a_port_that_was_opened_again(site):
    firmware = Firmware(site)
    robot = site.robot(task="", setup=SETUP, rest=firmware.config)
    assert commands_come(firmware)
    firmware.replugging = True
    assert wait_for(lambda: not firmware.replugging, 10) and commands_come(firmware)
    child = robot.do("os.fork() or time.sleep(60) or os._exit(0)")
    try:
        robot.kill()
        robot.start("", SETUP)
        assert commands_come(firmware), robot.said()
    finally:
        os.kill(child, signal.SIGKILL)


def test_a_baud_rate_that_another_program_left_is_set_back(site):
    firmware = Firmware(site)
    site.robot(task="", setup=SETUP, rest=firmware.config)
    assert commands_come(firmware)
    own = termios.tcgetattr(firmware.held_open)
    termios.tcsetattr(firmware.held_open, termios.TCSANOW, own[:4] + [termios.B9600] * 2 + own[6:])
    assert wait_for(lambda: termios.tcgetattr(firmware.held_open) == own, 30)
    assert commands_come(firmware)


def test_a_udp_keeper_is_reached_from_a_new_address(make_site):
    isolate()
    site = make_site()
    board = other_computer(site, "cable")
    firmware = Firmware(site, "udp")
    # That listens on loopback, so the cable's end is passed on to it.
    run("sysctl", "-w", "net.ipv4.conf.cable.route_localnet=1")
    nft("table ip keeper { chain in { type nat hook prerouting priority 0; "
        "ip protocol udp dnat to 127.0.0.1; }; }")
    site.robot(task="", setup=SETUP, prefix=board,
               rest=firmware.config.replace("127.0.0.1", "10.200.0.1"))
    assert commands_come(firmware)
    for verb, last in ("del", 2), ("add", 3):
        run(*board, "ip", "address", verb, f"10.200.0.{last}/24", "dev", "cable")
    assert commands_come(firmware)


def test_the_log_has_a_keepers_silence_even_under_a_local_stop(site):
    firmware = Firmware(site)
    robot = site.robot(task="", setup=SETUP, rest=firmware.config)
    assert commands_come(firmware)
    robot.do("robot.set_local_stop(True)")
    assert commands_come(firmware)
    firmware.up = lambda _: []
    assert wait_for(lambda: "keeper" in site.leash("log", "show", robot.log).stdout.partition(
        "local stop")[2], 30)
