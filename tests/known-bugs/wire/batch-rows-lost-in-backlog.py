#!/usr/bin/python3
"""Twelve robots with 5 kB frames share a server that takes batches of 8. A proxy hands it the
relay's packets one by one, in order and at once, as a network with no receive offload does. In
the control, loopback keeps each burst whole."""
import time

from rig import CONTROL, Model, Site, finish, need, now, picture

site, model = Site(), Model(0.15)
seeds = site.relays(1, None if CONTROL else "server")
site.server(model, seeds, max_batch=8)
robots = [site.robot(seeds, picture(5000)) for _ in range(12)]


def dispatched():
    return site.all_relays[0].metric('leash_relay_events_total{event="requests"}')


time.sleep(20)
start, before = now(), dispatched()
time.sleep(30)
sent, rows = dispatched() - before, [len(numbers) for at, numbers in model.calls if at > start]
need(sent > 300, "the relay sent too few requests")
need(CONTROL or site.carried()[2] == 0, "the proxy dropped packets")
print(site.all_relays[0].status().split("\n")[0])
print(
    f"{sum(robot.speed(start, start + 30) for robot in robots):.1f} m/s in all;"
    f" {sum(rows) / len(rows):.1f} rows a call"
)
finish(
    sum(rows) > 0.88 * sent,
    f"{sum(rows) / sent:.0%} of {sent:.0f} requests reached the model, with no packet lost",
)
