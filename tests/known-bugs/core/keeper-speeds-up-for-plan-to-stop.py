#!/usr/bin/python3
"""A plan that says to stand still does not speed up wheels that are braking.

The camera pauses, so a lease runs out at 1 m/s. For the next frame the model gives only zeros."""
import time

from rig import Kserve, need, now, slow, steady, wait_for
from rig.keeper import SETUP, Firmware
from script import CONTROL, finish, start_site

TRIAL = """
blind, film = False, camera
def camera(captured):
    if not blind:
        film(captured)
def started():
    robot.on_answer(lambda answer: globals().update(last=answer.captured))
def one_frame(after):
    expiry = last + 0.5
    time.sleep(max(0, expiry + after + random.uniform(0, 0.012) - leash.now()))
    film(leash.now())
    time.sleep(0.4)
    return expiry
"""
speed = 1.0
site = start_site()
site.server(Kserve(slow(0.01, lambda: steady(speed))).url, slots=4)
firmware = Firmware(site, "udp")
robot = site.robot(setup=SETUP + TRIAL, rest=firmware.config)
trials, rises, end = 0, [], now() + 45
while trials < 14 and now() < end:
    speed = 1.0
    robot.do("blind = False")
    if not wait_for(lambda: firmware.speed() > 0.99, 5):
        continue
    robot.do("blind = True")
    time.sleep(0.1)
    speed = 0.0
    expiry = robot.do(f"one_frame({0.3 if CONTROL else 0})")  # By 0.3 s the robot rests.
    trials += 1
    lowest, worst = 1.0, (0, 0, 0, 0)
    for step in firmware.steps(expiry):
        lowest = min(lowest, step.v)
        if step.v - lowest > worst[0]:
            worst = (step.v - lowest, lowest, step.v, step.at - expiry)
    rises += [worst] * (worst[0] > 0.005)
need(trials >= 6, f"the robot did not reach its speed: {robot.said()}")
worst = "; at worst from {1:.3f} to {2:.3f} m/s, until {3:.3f} s after the last lease expired"
finish(rises, f"a plan of zeros sped the wheels up in {len(rises)} of {trials} stops"
       + (worst.format(*max(rises)) if rises else ""))
