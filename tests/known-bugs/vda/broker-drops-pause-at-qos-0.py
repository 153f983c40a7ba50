#!/usr/bin/python3
"""A pause is published at QoS 0 while the robot is away from a Mosquitto with its default settings.

--control: at QoS 1.
"""
from floor import start
from script import CONTROL, finish, start_site

manager, robot = start(start_site())
robot.exit()
manager.send("startPause", qos=int(CONTROL))
robot.start(task="")
manager.locates()
paused = manager.sees(lambda state: state["paused"], 3)
finish(not paused, f"after its return, the robot is {'' if paused else 'not '}paused")
