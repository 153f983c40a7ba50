"""A model that is its own witness: it numbers each answer, and notes what each call was given.

The tables record an answer on the server's side of an adapter, so they cannot show one that the
adapter tied to the wrong call. This needs Debian's python3-websockets and python3-msgpack.

Example: /usr/bin/python3 tools/outside/model.py calls.jsonl
"""

import argparse
import asyncio
import contextlib
import json
import math
import random
import re
import struct
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, TextIO

import msgpack
import websockets
from websockets.exceptions import ConnectionClosed

STEPS = 20
NUMBER_UNIT = 2 ** -20  # Of the last step's turn rate, which no lease of 1,500 ms reaches.
PAST_THE_TIMEOUT_S = 10.5
STATE_BYTES = 20
FAULTS = {"": 940, "stalled": 15, "dropped": 10, "short": 15, "reordered": 20}
UNCHANGEABLE = ("s2", "s3")  # Their servers excuse the request and the load.


class Model:
    def __init__(self, notes: TextIO, seed: int, batched: bool) -> None:
        self.notes, self.rng, self.batched = notes, random.Random(seed), batched
        self.numbered, self.load = 0, random.randrange(1 << 31)

    async def infer(self, server: str, prompts: list[str], states: bytes,
                    abandoned: Callable[[], bool]) -> list[tuple[int, list[float]]]:
        """Each row's place in the call and its steps; none if the model drops the connection.

        Like a stock server, it works on even if its caller has gone.
        """
        began, fault, first = time.monotonic(), "", self.numbered + 1
        self.numbered += len(prompts)
        answers = [steer(prompt, struct.unpack_from("<3f", states, STATE_BYTES * row), first + row)
                   for row, prompt in enumerate(prompts)]
        work_s = self.rng.choices([0.3, 0.6, 2, PAST_THE_TIMEOUT_S], [950, 40, 8, 2])[0]
        if self.batched:
            if len(prompts) > 1 and answers[0][1]:  # A server's own trials name no goal.
                fault = self.rng.choices(list(FAULTS), list(FAULTS.values()))[0]
            # It ends a server's batches. The echo shows it at s0, and only the known row at s1.
            if fault == "reordered" and server not in ("s0", "s1"):
                fault = ""
            work_s = 1.5 if fault == "stalled" else 0.07 + 0.008 * len(prompts)
        await asyncio.sleep(work_s * self.rng.uniform(1, 1.2))
        for row, (_, seen) in enumerate(answers):
            print(json.dumps(dict(
                seen, number=first + row, row=row, rows=len(answers), fault=fault, server=server,
                began=began, ended=time.monotonic(), abandoned=abandoned())),
                file=self.notes, flush=True)
        rows = list(enumerate(steps for steps, _ in answers))
        return dict(dropped=rows[:0], short=rows[1:], reordered=rows[::-1]).get(fault, rows)

    def shape(self, rows: int) -> list[int]:
        return [rows] * self.batched + [STEPS, 2]

    async def openpi(self, socket: Any) -> None:
        server = socket.path.strip("/")

        async def answer(inputs: dict[str, Any]) -> None:
            rows = await self.infer(
                server, inputs["prompt"] if self.batched else [inputs["prompt"]],
                inputs["observation/state"][b"data"], lambda: not socket.open)
            if not rows:
                socket.transport.abort()
                return
            values = [value for _, steps in rows for value in steps]
            ids = inputs["request_id"]
            echo = {} if server in UNCHANGEABLE else dict(
                request_id=[ids[row] for row, _ in rows] if self.batched else ids,
                load_id=self.load)
            with contextlib.suppress(ConnectionClosed):
                await socket.send(msgpack.packb({**echo, "model_version": server, "actions": {
                    b"__ndarray__": True, b"dtype": "<f4", b"shape": self.shape(len(rows)),
                    b"data": struct.pack(f"<{len(values)}f", *values)}}))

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
                    rows = await self.infer(call[1], list(texts(inputs["prompt"])),
                                            inputs["observation/state"],
                                            lambda: reader.at_eof() or writer.is_closing())
                    if not rows:
                        return
                    outputs = [dict(name="actions", datatype="FP32", shape=self.shape(len(rows)),
                                    data=[value for _, steps in rows for value in steps])]
                    if call[1] not in UNCHANGEABLE:
                        outputs.append(dict(name="load_id", datatype="INT64", shape=[len(rows)],
                                            data=[self.load] * len(rows)))
                    reply = json.dumps(dict(id=request["id"], model_version=call[1],
                                            outputs=outputs)).encode()
                writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % len(reply) + reply)


def steer(prompt: str, pose: tuple[float, ...], number: int) -> tuple[list[float], dict[str, Any]]:
    """The steps, and what they were for."""
    x, y, yaw = pose
    steps, seen = [0.0] * 2 * STEPS, {}
    if goal := re.fullmatch(r"Trip (\d+): drive to x=(\S+) y=(\S+)", prompt):
        ahead, left = float(goal[2]) - x, float(goal[3]) - y
        seen = dict(trip=int(goal[1]), to_goal_m=math.hypot(ahead, left))
        error = math.remainder(math.atan2(left, ahead) - yaw, math.tau)
        speed = min(0.9, 0.5 * math.hypot(ahead, left))  # Or it could circle the goal.
        for step in range(STEPS):
            turn = max(-1.4, min(1.4, 2 * error))
            steps[2 * step:2 * step + 2] = speed * max(0.0, math.cos(error)), turn
            error -= turn * 0.1
    steps[-1] = number * NUMBER_UNIT
    return steps, seen


def texts(tensor: bytes) -> Iterator[str]:
    while tensor:
        end = 4 + int.from_bytes(tensor[:4], "little")
        yield tensor[4:end].decode()
        tensor = tensor[end:]


async def serve(model: Model, ports: list[int]) -> None:
    listen = websockets.serve  # type: ignore[attr-defined]
    async with (listen(model.openpi, "127.0.0.1", ports[0], max_size=None,
                       ping_interval=None) as openpi,
                await asyncio.start_server(model.kserve, "127.0.0.1", ports[1]) as kserve):
        print("ws://%s:%d/" % next(iter(openpi.sockets)).getsockname(),
              "http://%s:%d/v2/models/" % kserve.sockets[0].getsockname(), flush=True)
        await kserve.serve_forever()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("notes", type=Path, help="gets a line of JSON for each frame")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--batched", action="store_true", help="take batches, and spoil a few")
    parser.add_argument("--ports", type=int, nargs=2, default=[0, 0], metavar=("OPENPI", "KSERVE"))
    options = parser.parse_args()
    asyncio.run(serve(Model(options.notes.open("w"), options.seed, options.batched), options.ports))
