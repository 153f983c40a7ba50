#!/usr/bin/python3
"""A rear camera's driver is started with no namespace, and so publishes on the front camera's
topic. The front camera sees a wall, for which the model plans a stand. The robot must not drive."""
from time import sleep

from parts import sensor
from rig import Kserve, isolate, need, steady, wait_for
from rig.ros import RosRobot
from script import CONTROL, finish, start_site

isolate()
site, seen = start_site(), []


def policy(inputs):
    sleep(0.03)
    seen.append(round(inputs["observation/image"].mean()))
    return {"actions": steady(0.5 if seen[-1] > 128 else 0)}


robot = RosRobot(site, ros='image_type = "Image"', model=Kserve(policy))
(site.folder / "wall").write_bytes(bytes([40]) * 160 * 120)
(site.folder / "aisle").write_bytes(bytes([220]) * 128 * 72)
sensor(site, "raw", 160, 120, "mono8", 160, "wall", 15)
robot.stop_node(), robot.instruct()
need(wait_for(lambda: any(30 < one < 50 for one in seen), 30), robot.said())
if not CONTROL:
    sensor(site, "raw", 128, 72, "mono8", 128, "aisle", 20)
known = len(robot.said())
metres = robot.watch(10)
finish(
    metres > 0.1, f"it drove {metres:.1f} m toward the wall in 10 s; the console names the topic: "
    f"{'image_raw' in robot.said()[known:]}")
