"""A model whose plans name their server, robot and frame, by their curve.

  model.py SERVER_INDEX VERSION SPEED [PORT_IN_AN_ESTATE]

A robot's instruction begins "robot INDEX", and robot.py describes its state. The model prints its
first answer to each frame: when it came, the robot's index, the frame's time, the rate of turning,
and how many rows the call had. It reloads now and then, and each load ends by shifting its rows.
"""

import asyncio
import contextlib
import math
import random
import struct
import sys
import time
from typing import Any

import msgpack
import websockets
from curves import ESTATE, REGION, turn_of
from websockets.exceptions import ConnectionClosed

STEPS, DRIVEN_STEPS = 20, 8
LOAD_S, SOUND_S = 75, 68
server, version, speed = int(sys.argv[1]), sys.argv[2], float(sys.argv[3])
fleet, port = (ESTATE, int(sys.argv[4])) if sys.argv[4:] else (REGION, 8000)
rng, began, answered = random.Random(server), time.monotonic(), set[tuple[int, float]]()


def answer(prompt: str, state: tuple[float, ...], rows: int) -> bytes:
    # A server tells rows apart by the steps that no lease reaches.
    mixed = 1000 * sum(state) + sum(prompt.encode())
    first = rest = struct.pack("<2f", 0.7 * math.sin(mixed), 0.7 * math.cos(mixed))
    robot, captured = round(state[1] % 100 * 100), state[3 if state[1] > 50 else 0]
    if prompt.split()[:2] == ["robot", str(robot)]:  # A trial may give a frame another's task.
        turn = turn_of(fleet, server, robot, captured)
        first = struct.pack("<2f", speed, turn)
        if (robot, captured) not in answered:
            answered.add((robot, captured))
            print("answer", time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1000, robot, captured,
                  turn, rows, flush=True)
    return first * DRIVEN_STEPS + rest * (STEPS - DRIVEN_STEPS)


async def serve(socket: Any) -> None:
    with contextlib.suppress(ConnectionClosed):
        await socket.send(msgpack.packb({"model_version": version}))
        async for request in socket:
            inputs = msgpack.unpackb(request)
            await asyncio.sleep(rng.lognormvariate(-2.6, 0.2) * rng.choices([1, 5], [50, 1])[0])
            batched = isinstance(inputs["prompt"], list)
            prompts = inputs["prompt"] if batched else [inputs["prompt"]]
            rows = [answer(prompt, state, len(prompts)) for prompt, state in zip(
                prompts, struct.iter_unpack("<5f", inputs["observation/state"][b"data"]))]
            load, age_s = divmod(time.monotonic() - began, LOAD_S)
            await socket.send(msgpack.packb({
                "model_version": version, "request_id": inputs["request_id"],
                "load_id": f"{began}-{load}", "actions": {
                    b"__ndarray__": True, b"dtype": "<f4",
                    b"shape": [len(rows)] * batched + [STEPS, 2],
                    b"data": b"".join(rows if age_s < SOUND_S else rows[1:] + rows[:1])}}))


async def main() -> None:
    async with getattr(websockets, "serve")(serve, "127.0.0.1", port, ping_interval=None):
        await asyncio.Future()


asyncio.run(main())
