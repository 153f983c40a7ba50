#!/usr/bin/python3
"""On an ample pool, a robot passes from one queued task to the next with no stop."""
import sys

import random
import time

from rig import CONTROL, Model, Site, Wheels, finish, hear, need, now, tell

SPEED = 0.3


def robot(config, seed):
    import leash

    wheels, chance = Wheels(), random.Random(seed)
    robot = leash.Robot(config, wheels.base())
    wheels.feed(robot)
    route = [robot.queue_task(f"go to waypoint {number}") for number in range(50)]
    time.sleep(6)
    start, passed = now(), 0
    while now() < start + 40:
        time.sleep(chance.uniform(1.5, 3.5))
        if not CONTROL:
            robot.finish_task(route[passed])
        passed += 1
    speeds = [command[1] for command in wheels.commands if command[0] > start]
    pairs = list(zip(speeds, speeds[1:]))
    gaps = sum(
        b[0] - a[0] > 0.039 for a, b in zip(wheels.commands, wheels.commands[1:]) if a[0] > start
    )
    tell(
        passed=passed,
        gaps=gaps,
        brakes=sum(a >= SPEED > b for a, b in pairs),
        stops=sum(a > 0 == b for a, b in pairs),
    )
    robot.close()


if "--robot" in sys.argv:
    sys.exit(robot(*sys.argv[2:4]))

totals = {}
cases = {"350 ms, expiry 1500": (0.35, 1500), "200 ms, expiry 500": (0.2, 500)}
for case, (seconds, expiry) in cases.items():
    site = Site(Model(seconds, plan=lambda inputs: {"actions": [SPEED, 0.0] * 20}), slots=32)
    limits = f"base_timeout_ms = 0\nexpire_after_ms = {expiry}\n"
    totals[case] = [
        site.robot(site.config(f"r{n}", limits=limits), n, *sys.argv[1:], name=f"r{n}")
        for n in range(4)
    ]
stops = 0
for case, robots in totals.items():
    # A missed tick also stops a robot.
    facts = [fact for fact in map(hear, robots) if fact["gaps"] == 0]
    total = {key: sum(fact[key] for fact in facts) for key in ("passed", "brakes", "stops")}
    need(total["passed"] >= 25, "the machine made too many robots miss ticks")
    print(
        f"{case}: {total['passed']} waypoints, {total['brakes']} brakes, {total['stops']} full"
        " stops"
    )
    stops += total["stops"]
finish(stops <= 2, f"{stops} full stops")
