#!/usr/bin/python3
"""A ROS robot roams, and its DHCP client takes the address away for 1.2 s. The robot stands while
DDS starts again. Its stop node says false throughout, so the log must not blame the local stop."""
import datetime
from time import sleep

from rig import isolate, need, other_computer, run
from rig.ros import RosRobot
from script import CONTROL, finish, start_site

isolate()
site = start_site()
other_computer(site)
robot = RosRobot(site)
robot.stop_node(), robot.instruct()
need(robot.drives(), robot.said())
sleep(2)
for verb in [] if CONTROL else ["del", "add"]:
    run("ip", "address", verb, "10.200.0.1/24", "dev", "wifi")
    sleep(1.2)
sleep(1)
asked, halt = datetime.datetime.now(), robot.state().get("halt") or {}
need(robot.drives(), robot.said())
sleep(1)
robot.stop()
answer = site.leash("log", "at", robot.log, asked.strftime("%Y-%m-%d %H:%M:%S"))
need(answer.returncode == 0, answer.stderr)
print(answer.stdout)
blamed = "the local stop is on" in answer.stdout
finish(
    blamed or halt.get("code") == "local_stop",
    f"`log at` says that the local stop is on: {blamed}; leash/state had the halt "
    f"{halt.get('code')}"
)
