#!/usr/bin/python3
"""Wheels on a keeper that are over a new speed limit never speed up.

The camera pauses, so a lease runs out at 1 m/s. A limit is set during that brake, and then a frame
comes."""

from rig import Kserve, need, now, slow, steady, wait_for
from rig.keeper import SETUP, Firmware
from script import CONTROL, finish, start_site

LIMIT = 0.1
TRIAL = """
blind, film = False, camera
def camera(captured):
    if not blind:
        film(captured)
def started():
    robot.on_answer(lambda answer: globals().update(last=answer.captured))
def trial(limit, plan_comes):
    global blind
    blind = True
    time.sleep(0.1)
    time.sleep(max(0, last + 0.545 - leash.now()))
    robot.set_speed_limit(limit)
    since = leash.now()
    time.sleep(random.uniform(0.025, 0.045))
    if plan_comes:
        film(leash.now())
    time.sleep(0.4)
    robot.set_speed_limit(math.inf)
    blind = False
    return since
"""
site = start_site()
site.server(Kserve(slow(0.01, steady(1.0))).url, slots=4)
firmware = Firmware(site, "udp")
robot = site.robot(setup=SETUP + TRIAL, rest=firmware.config)
trials, rises, end = 0, [], now() + 70
while trials < 8 and now() < end:
    if not wait_for(lambda: firmware.speed() > 0.95, 10):
        continue
    since = robot.do(f"trial({LIMIT}, {not CONTROL})")
    trials += 1
    for sample, command in firmware.taken(since):
        if (since + 0.025 < command.sent < since + 0.4 and not command.runs_out
                and command.v > sample.v > LIMIT):
            peak = max(step.v for step in firmware.steps(since)
                       if 0 <= step.clock - sample.clock < 40000)
            rises += [(peak - sample.v, sample.v, peak, command.sent - since)
                      ] * (peak > sample.v + 0.002)
            break
need(trials >= 3, f"the robot did not reach its speed: {robot.said()}")
worst = "; at worst from {1:.3f} to {2:.3f} m/s, {3:.3f} s after it".format(
    *max(rises)) if rises else ""
finish(
    rises,
    f"under a limit of {LIMIT} m/s, the wheels sped up in {len(rises)} of {trials} trials{worst}")
