"""A model whose plans name their server, robot and frame, by their curve.

  model.py SERVER_INDEX VERSION SPEED

A robot's instruction is "robot INDEX", and the x of its state is the frame's time. The model prints
each answer: when it came, the robot's index, that x, and the rate of turning.
"""

import asyncio
import contextlib
import random
import struct
import sys
import time
from typing import Any

import msgpack
import websockets
from websockets.exceptions import ConnectionClosed

STEPS, ROBOTS, SERVERS, SLOTS, SLOT_S, UNIT = 20, 7, 4, 1900, 0.055, 1e-5
server, version, speed = int(sys.argv[1]), sys.argv[2], float(sys.argv[3])
rng = random.Random(server)


async def serve(socket: Any) -> None:
    with contextlib.suppress(ConnectionClosed):
        await socket.send(msgpack.packb({"model_version": version}))
        async for request in socket:
            inputs, turn = msgpack.unpackb(request), 0.0
            await asyncio.sleep(rng.lognormvariate(-2.3, 0.2) * rng.choices([1, 4], [50, 1])[0])
            if inputs["prompt"].startswith("robot "):
                robot = int(inputs["prompt"].split()[1])
                x, = struct.unpack_from("<f", inputs["observation/state"][b"data"])
                # It changes sides, since a robot that circles tightly never makes a metre good.
                side, slot = divmod(int(x / SLOT_S), SLOTS)
                turn = (-1) ** side * (0.05 + ((slot * SERVERS + server) * ROBOTS + robot) * UNIT)
                print("answer", time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1000, robot, x, turn,
                      flush=True)
            await socket.send(msgpack.packb({
                "model_version": version, "request_id": inputs["request_id"], "actions": {
                    b"__ndarray__": True, b"dtype": "<f4", b"shape": [STEPS, 2],
                    b"data": struct.pack("<2f", speed, turn) * STEPS}}))


async def main() -> None:
    async with getattr(websockets, "serve")(serve, "127.0.0.1", 8000, ping_interval=None):
        await asyncio.Future()


asyncio.run(main())
