#!/usr/bin/python3
"""Something before an openpi model gives each of two calls that run together the other's reply.
The model sends nothing of its request back.

--control: it sends request_id back.
"""
import asyncio
import time

from rig import NUMBERED, Openpi, SMALL, Site, steady
from script import CONTROL, finish, need

running = []


async def policy(inputs):
    number = inputs["observation/state"][5]
    reply = {"actions": steady(0.5, 0.5 if number % 2 else -0.5)}
    mine = [reply | {"request_id": inputs.get("request_id")} if CONTROL else reply]
    if number and running:
        mine[0], running[-1][0] = running[-1][0], mine[0]
    running.extend([mine] if number else [])
    await asyncio.sleep(0.1)
    running[:] = [other for other in running if other is not mine]
    return mine[0]


site, model = Site(), Openpi(policy)
time.sleep(0.5)
site.server(model.url, SMALL + NUMBERED, slots=2)
site.robot()
time.sleep(4)
need(site.metres() > 0.2, "the robot did not drive")
site.robot()
time.sleep(10)
wrong = sum(tick[2] * (1 if number % 2 else -1) < 0
            for number, robot in enumerate(site.robots, 1) for tick in robot.ticks())
finish(wrong != 0, f"{wrong} ticks turned on the other robot's plan")
