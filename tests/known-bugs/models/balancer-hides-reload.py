#!/usr/bin/python3
"""Two openpi replicas stand behind one address, take connections by turns, and name their version
only in their metadata. One loads new weights in place during a call.

--control: each reply names its version.
"""
import asyncio
import itertools
import time

from rig import Openpi, SMALL, Site, steady
from script import CONTROL, finish, need

versions, turns, replicas, reload = ["old", "old"], itertools.cycle([0, 1]), {}, False


class Balanced(Openpi):
    async def talk(self, connection):
        replica = replicas[asyncio.current_task()] = next(turns)
        self.metadata = {"model_version": versions[replica]}
        await super().talk(connection)


async def policy(inputs):
    replica = replicas[asyncio.current_task()]
    await asyncio.sleep(0.05)
    if reload and replica == 0:
        versions[0] = "new"
    version = versions[replica]
    reply = {"actions": steady(0.5, 0.5 if version == "new" else 0)}
    return reply | {"model_version": version} if CONTROL else reply


site, model = Site(), Balanced(policy)
time.sleep(0.5)
site.server(model.url, SMALL)
robot = site.robot()
time.sleep(4)
need(site.metres() > 0.2, "the robot did not drive")
reload = True
time.sleep(4)
rows = robot.logged()
wrong = sum("old" in row["model_version"] and float(after["w"]) > float(row["w"])
            for row, after in zip(rows, rows[1:]) if row["frame"] == after["frame"])
finish(wrong != 0, f"{wrong} ticks on the new weights were logged as the old")
