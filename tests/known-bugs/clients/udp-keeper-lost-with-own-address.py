#!/usr/bin/python3
"""The board gets another address on the keeper's network. The robot hears its keeper again."""
from time import sleep

from rig import isolate, need, nft, now, run, wait_for
from rig.keeper import SETUP, Firmware
from rig.network import other_computer
from script import CONTROL, finish, start_site

isolate()
site = start_site()
board = other_computer(site, "cable")
keeper = Firmware(site, "udp")
# The rig's keeper listens on loopback, so the cable's end is passed on to that.
run("sysctl", "-w", "net.ipv4.conf.cable.route_localnet=1")
nft("table ip keeper { chain in { type nat hook prerouting priority 0; "
    "ip protocol udp dnat to 127.0.0.1; }; }")
robot = site.robot(task="", setup=SETUP, prefix=board,
                   rest=keeper.config.replace("127.0.0.1", "10.200.0.1"))


def commands_come():
    since = now()
    return wait_for(lambda: len(keeper.taken(since)) > 20, 15)


need(commands_come(), robot.said())
run(*board, "ip", "address", "del", "10.200.0.2/24", "dev", "cable")
sleep(1)
run(*board, "ip", "address", "add", f"10.200.0.{2 if CONTROL else 3}/24", "dev", "cable")
came = commands_come()
sleep(1)
halt = robot.do("robot.halt() and robot.halt().code")
robot.kill()
robot.start("", SETUP, board)
need(commands_come(), "not even a restart reaches the keeper")
finish(not came, f"commands came within 15 s: {came}; the halt was {halt}; a restart reaches it")
