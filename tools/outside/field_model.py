"""Models that copy a frame's speed and tag into its plan, and misbehave as their URL's path says.

  good        is sound
  wild        often answers junk
  history     says that it keeps history
  first-row   gives every row of a batch the first one's answer
  five-rows   gives zeros after the fifth row
  reloads     names no request or load. It reloads as another version, which reverses the rows
  trades      reloads as the same version, and then two rows in a batch's middle trade answers
  shifts      begins to shift the rows by one, and names the same load as before

It prints its URL, and then the version and the tag of each frame that it answered rightly.
This needs Debian's python3-websockets and python3-msgpack.

Example: /usr/bin/python3 tools/outside/field_model.py 8000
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
from websockets.exceptions import ConnectionClosed

STEPS = 20
CHANGES_AFTER_S = dict(reloads=15, trades=22, shifts=24)
Row = tuple[float, float]


def answer(prompt: str, state: tuple[float, ...]) -> Row:
    if prompt == "tagged":
        return state[0], state[1]
    mixed = sum(state) + sum(prompt.encode())  # A server's own trial.
    return 0.9 * math.sin(mixed), 0.9 * math.cos(mixed)


def spoil(kind: str, rows: list[Row], rng: random.Random) -> list[Row]:
    if kind == "wild" and rng.random() < 0.3:
        return rng.choice([[(math.nan, 0)], [(1.26, 0)], [(0.5, -math.inf)], [], rows * 2])
    return {"first-row": rows[:1] * len(rows), "five-rows": (rows[:5] + [(0, 0)] * 64)[:len(rows)],
            "reloads-2": rows[::-1], "shifts-2": rows[1:] + rows[:1],
            "trades-2": rows[:1] + rows[2:0:-1] + rows[3:] if len(rows) > 3 else rows
            }.get(kind, rows)


async def serve(socket: Any, began: float, rng: random.Random) -> None:
    kind = socket.path.strip("/")

    def weights() -> str:
        changed = time.monotonic() > began + CHANGES_AFTER_S.get(kind, math.inf)
        return f"{kind}-2" if changed else str(kind)

    def version() -> str:
        return weights() if kind == "reloads" else str(kind)

    with contextlib.suppress(ConnectionClosed):
        await socket.send(msgpack.packb(
            {"model_version": version(), "needs_session_id": kind == "history"}))
        async for request in socket:
            inputs = msgpack.unpackb(request)
            batched = isinstance(inputs["prompt"], list)
            prompts = inputs["prompt"] if batched else [inputs["prompt"]]
            right = [answer(*each) for each in zip(
                prompts, struct.iter_unpack("<5f", inputs["observation/state"][b"data"]))]
            await asyncio.sleep(0.06 + 0.002 * len(right) if batched else
                                rng.lognormvariate(-1.25, 0.15) * rng.choices([1, 3], [30, 1])[0])
            rows, now = spoil(load := weights(), right, rng), load if kind == "reloads" else kind
            names = {} if kind == "reloads" else dict(
                request_id=inputs["request_id"], load_id=kind if kind == "shifts" else load)
            for row in set(rows) & set(right):
                print(now, row[1], len(rows), flush=True)
            await socket.send(msgpack.packb({**names, "model_version": now, "actions": {
                b"__ndarray__": True, b"dtype": "<f4",
                b"shape": [len(rows), STEPS, 2] if batched else [len(rows) * STEPS, 2],
                b"data": b"".join(struct.pack("<2f", *row) * STEPS for row in rows)}}))


async def main() -> None:
    listen, began, rng = getattr(websockets, "serve"), time.monotonic(), random.Random(1)
    async with listen(lambda socket: serve(socket, began, rng), "127.0.0.1", int(sys.argv[1]),
                      max_size=None, ping_interval=None) as server:
        print("ws://%s:%d/" % next(iter(server.sockets)).getsockname(), flush=True)
        await asyncio.Future()


if __name__ == "__main__":
    asyncio.run(main())
