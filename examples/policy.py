"""A policy that steers to the goal in its prompt, served over openpi's protocol.

    /usr/bin/python3 examples/policy.py &
    build/leash run examples/policy.toml --out /tmp/policy

It needs Debian's python3-websockets, python3-msgpack and python3-numpy.
"""

import argparse
import asyncio
import contextlib
import math
import re
from collections.abc import Callable
from functools import partial
from typing import Any

import msgpack
import numpy as np
import websockets
from websockets.exceptions import ConnectionClosed

STEPS, STEP_S = 20, 0.1
Policy = Callable[[dict[str, Any]], Any]


def infer(observation: dict[str, Any]) -> Any:
    """Your model goes here. observation["observation/image"] is uint8 [224, 224, 3]."""
    x, y, yaw = observation["observation/state"][:3]
    actions = np.zeros((STEPS, 2), dtype=np.float32)
    # The call that warms the model names no goal.
    if goal := re.search(r"x=(\S+) y=(\S+)", observation["prompt"]):
        error = math.remainder(math.atan2(float(goal[2]) - y, float(goal[1]) - x) - yaw, math.tau)
        for step in actions:
            step[:] = 0.9 * max(0.0, math.cos(error)), np.clip(2 * error, -1.4, 1.4)
            error -= step[1] * STEP_S
    return actions


def unpack_array(item: dict[Any, Any]) -> Any:
    if b"__ndarray__" not in item:
        return item
    return np.frombuffer(item[b"data"], item[b"dtype"]).reshape(item[b"shape"])


def pack_array(array: Any) -> dict[bytes, Any]:
    fields = {b"data": array.tobytes(), b"dtype": array.dtype.str, b"shape": array.shape}
    return {b"__ndarray__": True, **fields}


async def talk(policy: Policy, version: str, socket: Any) -> None:
    await socket.send(msgpack.packb({"model_version": version}))
    with contextlib.suppress(ConnectionClosed):
        async for request in socket:
            observation = msgpack.unpackb(request, object_hook=unpack_array)
            # The id lets Leash prove that each reply answers its own request.
            reply = {"actions": policy(observation), "request_id": observation.get("request_id")}
            reply["model_version"] = version
            await socket.send(msgpack.packb(reply, default=pack_array))


async def serve(policy: Policy, version: str, port: int) -> None:
    listen = websockets.serve  # type: ignore[attr-defined]
    async with listen(partial(talk, policy, version), "127.0.0.1", port, max_size=None) as server:
        print(f"ws://127.0.0.1:{next(iter(server.sockets)).getsockname()[1]}", flush=True)
        await server.wait_closed()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--port", type=int, default=8000, help="0 picks a free one")
    asyncio.run(serve(infer, "example-1", parser.parse_args().port))
