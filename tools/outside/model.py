"""A model that is its own witness: it numbers each answer, and notes what each call was given.

The tables record an answer on the server's side of an adapter, so they cannot show one that the
adapter tied to the wrong call. This needs Debian's python3-websockets and python3-msgpack.

Example: /usr/bin/python3 tools/outside/model.py calls.jsonl
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import math
import random
import re
import struct
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TextIO

import msgpack
import websockets
from websockets.exceptions import ConnectionClosed

STEPS = 20
NUMBER_UNIT = 2 ** -20  # Of the last step's turn rate, which no lease of 1,500 ms reaches.
PAST_THE_TIMEOUT_S = 10.5


class Model:
    def __init__(self, notes: TextIO, seed: int) -> None:
        self.notes, self.rng, self.numbers = notes, random.Random(seed), itertools.count(1)

    async def infer(self, server: str, prompt: str, state: bytes,
                    abandoned: Callable[[], bool]) -> list[float]:
        """Like a stock server, it works on even if its caller has gone."""
        began, number = time.monotonic(), next(self.numbers)
        x, y, yaw = struct.unpack_from("<3f", state)
        note: dict[str, Any] = dict(number=number, server=server, began=began)
        steps = [0.0] * 2 * STEPS
        if goal := re.fullmatch(r"Trip (\d+): drive to x=(\S+) y=(\S+)", prompt):
            ahead, left = float(goal[2]) - x, float(goal[3]) - y
            note.update(trip=int(goal[1]), to_goal_m=math.hypot(ahead, left))
            error = math.remainder(math.atan2(left, ahead) - yaw, math.tau)
            for step in range(STEPS):
                turn = max(-1.4, min(1.4, 2 * error))
                steps[2 * step:2 * step + 2] = 0.9 * max(0.0, math.cos(error)), turn
                error -= turn * 0.1
        steps[-1] = number * NUMBER_UNIT
        work_s = self.rng.choices([0.3, 0.6, 2, PAST_THE_TIMEOUT_S], [950, 40, 8, 2])[0]
        await asyncio.sleep(work_s * self.rng.uniform(1, 1.2))
        note.update(ended=time.monotonic(), abandoned=abandoned())
        print(json.dumps(note), file=self.notes, flush=True)
        return steps

    async def openpi(self, socket: Any) -> None:
        server = socket.path.strip("/")

        async def answer(inputs: dict[str, Any]) -> None:
            steps = await self.infer(server, inputs["prompt"], inputs["observation/state"][b"data"],
                                     lambda: not socket.open)
            with contextlib.suppress(ConnectionClosed):
                await socket.send(msgpack.packb({"actions": {
                    b"__ndarray__": True, b"dtype": "<f4", b"shape": [STEPS, 2],
                    b"data": struct.pack(f"<{len(steps)}f", *steps)}}))

        # It reads on while it works, so that a second call on one connection would show.
        async with asyncio.TaskGroup() as calls:
            with contextlib.suppress(ConnectionClosed):
                await socket.send(msgpack.packb({"model_version": server}))
                async for request in socket:
                    calls.create_task(answer(msgpack.unpackb(request)))

    async def kserve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(EOFError, ConnectionError), contextlib.closing(writer):
            while True:
                head = (await reader.readuntil(b"\r\n\r\n")).decode()
                reply = b""
                if call := re.match(r"POST /v2/models/(\S+)/infer", head):
                    sizes = dict(re.findall(r"^(\S+-length): (\d+)", head.lower(), re.M))
                    body = await reader.readexactly(int(sizes["content-length"]))
                    at = int(sizes["inference-header-content-length"])
                    request, inputs = json.loads(body[:at]), {}
                    for tensor in request["inputs"]:
                        size = tensor["parameters"]["binary_data_size"]
                        inputs[tensor["name"]], at = body[at:at + size], at + size
                    steps = await self.infer(call[1], inputs["prompt"][4:].decode(),
                                             inputs["observation/state"],
                                             lambda: reader.at_eof() or writer.is_closing())
                    reply = json.dumps(dict(id=request["id"], model_version=call[1], outputs=[dict(
                        name="actions", datatype="FP32", shape=[STEPS, 2], data=steps)])).encode()
                writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % len(reply) + reply)


async def serve(model: Model) -> None:
    listen = websockets.serve  # type: ignore[attr-defined]
    async with (listen(model.openpi, "127.0.0.1", 0, max_size=None, ping_interval=None) as openpi,
                await asyncio.start_server(model.kserve, "127.0.0.1", 0) as kserve):
        print("ws://%s:%d/" % next(iter(openpi.sockets)).getsockname(),
              "http://%s:%d/v2/models/" % kserve.sockets[0].getsockname(), flush=True)
        await kserve.serve_forever()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("notes", type=Path, help="gets a line of JSON for each call")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    asyncio.run(serve(Model(options.notes.open("w"), options.seed)))
