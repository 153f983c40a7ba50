#!/usr/bin/python3
"""If a plan fails to start after its renewal, the tick brakes as usual.

The camera pauses, so a lease runs out at 1 m/s. One more plan comes just then, and the robot's
program pins another model before that plan's first tick."""
from rig import Kserve, need, now, slow, steady, wait_for
from rig.keeper import SETUP, Firmware
from script import CONTROL, finish, start_site

TRIAL = """
blind, film, answered = False, camera, threading.Event()
def camera(captured):
    if not blind:
        film(captured)
def started():
    robot.on_answer(lambda answer: (globals().update(last=answer.captured), answered.set()))
def trial(pins_first):
    global blind
    blind = True
    time.sleep(0.1)
    expiry = last + 0.5
    time.sleep(max(0, expiry - random.uniform(0.002, 0.014) - leash.now()))
    answered.clear()
    film(leash.now())
    if not pins_first:
        answered.wait(0.1)
        time.sleep(0.001)
    robot.set_model("another")
    time.sleep(0.4)
    robot.set_model("")
    blind = False
    return expiry
"""
site = start_site()
site.server(Kserve(slow(0.01, steady(1.0))).url, slots=4)
firmware = Firmware(site, "udp")
robot = site.robot(setup=SETUP + TRIAL, rest=firmware.config)
trials, rises, end = 0, [], now() + 45
while trials < 16 and now() < end:
    if not wait_for(lambda: firmware.speed() > 0.99, 5):
        continue
    expiry = robot.do(f"trial({CONTROL})")
    trials += 1
    steps = firmware.steps(expiry - 0.1)
    taken = [pair for pair in firmware.taken(expiry - 0.1) if pair[1].sent < expiry + 0.3]
    # After the last command that moves, every tick is one of the brake.
    moves = max((sample.clock for sample, told in taken if told.v), default=None)
    brake = [sample for sample, _ in taken if moves and sample.clock > moves]
    if len(brake) > 5:
        peak = max(step.v for step in steps if brake[0].clock <= step.clock < brake[5].clock)
        if peak > brake[0].v + 0.005:
            rises.append((peak - brake[0].v, brake[0].v, peak))
need(trials >= 8, f"the robot did not reach its speed: {robot.said()}")
worst = "; at worst from {1:.3f} to {2:.3f} m/s".format(*max(rises)) if rises else ""
finish(rises, f"the wheels sped up in a tick of the brake in {len(rises)} of {trials} stops{worst}")
