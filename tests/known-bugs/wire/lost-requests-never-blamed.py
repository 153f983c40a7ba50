#!/usr/bin/python3
"""Eight robots have four servers, of which three would do. The way to one that is in use then
narrows to 100 Mbit/s with a queue of 20 packets, so that its offers pass and its 50 kB requests
do not. The control kills it instead."""
import time

from rig import CONTROL, Model, Site, finish, need, now, picture, wait_for

site, models = Site(), [Model(0.25) for _ in range(4)]
seeds = site.relays(1, "server1")
first = site.server(models[0], seeds, slots=4)
robots = [site.robot(seeds, picture(50_000)) for _ in range(8)]
time.sleep(3)
for model in models[1:]:
    site.server(model, seeds, slots=4)


def fleet(start, end):
    return sum(robot.speed(start, end) for robot in robots)


need(
    wait_for(
        lambda: fleet(now() - 3.2, now() - 0.2) > 7.6
        and sum(at > now() - 1 for at, _ in models[0].calls) > 6,
        60,
    ),
    "the fleet does not drive on the first server",
)
first.stop() if CONTROL else site.spoil(down=100, queue=20)
start, before = now(), site.carried()[1]
time.sleep(40.3)
print(site.all_relays[0].status().split("\n\n")[0])
print(
    f"{(site.carried()[1] - before) // 42} requests were sent its way; calls to the four models:",
    *(sum(at > start + 1 for at, _ in model.calls) for model in models),
)
print("m/s:", *(f"{robot.speed(start + 10, start + 40):.2f}" for robot in robots))
speed = fleet(start + 10, start + 40)
finish(speed > 7.2, f"from 10 to 40 s later the fleet makes {speed:.1f} m/s of 8")
