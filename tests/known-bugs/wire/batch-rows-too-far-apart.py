#!/usr/bin/python3
"""Two sites, with batches and without, whose server is behind a lossless 100 Mbit/s link. Frames
have 50 kB, and so take 4.3 ms each. The control's have 25 kB."""
import time

from rig import CONTROL, Model, Site, finish, need, now, picture

pools = {}
for max_batch in (8, 1):
    site, model = Site(), Model(0.12)
    seeds = site.relays(1, "server")
    site.spoil(down=100)
    site.server(model, seeds, max_batch=max_batch)
    pools[max_batch] = site, model
    for _ in range(8):
        site.robot(seeds, picture(25_000 if CONTROL else 50_000))
time.sleep(20)
start, before = now(), {size: site.carried()[1] for size, (site, _) in pools.items()}
time.sleep(20.3)
speeds = {}
for size, (site, model) in pools.items():
    speeds[size] = sum(robot.speed(start, start + 20) for robot in site.robots)
    rows = [len(robots) for at, robots in model.calls if at > start]
    need(rows, "the model got no calls")
    print(
        f"max_batch = {size}: {speeds[size]:.2f} m/s in all, {sum(rows) / len(rows):.2f} rows a"
        f" call, {(site.carried()[1] - before[size]) * 1183 / 1e6:.0f} MB sent to the server"
    )
need(speeds[1] > 1.5, "the fleet does not drive even without batches")
finish(
    speeds[8] > 1.5 * speeds[1],
    f"batches give {speeds[8] / speeds[1]:.2f} times the metres of single calls",
)
