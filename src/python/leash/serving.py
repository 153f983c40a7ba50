"""Serves a model to `leash server`, over openpi's protocol. See docs/models.md.

    import leash
    leash.serve(infer, version="nav-2026-06")

Each reply names its request, the model's version, and this load of its weights.

This file needs nothing else of Leash. Where Leash is not installed, copy it beside the model as
leash.py. It needs Python 3.8 or later, and `pip install numpy msgpack websockets`.
"""

# msgpack has no types, and a robot's computer may lack all three packages.
# mypy: disable-error-code="import"
from __future__ import annotations

import asyncio
import contextlib
import http
import logging
import os
import queue
import secrets
import signal
import socket
import ssl
import sys
import threading
import time
import traceback
from collections import abc
from concurrent.futures import Future
from dataclasses import dataclass
from typing import Any, Callable, Dict

import msgpack
import numpy as np
import websockets
from websockets.exceptions import ConnectionClosed
from websockets.utils import apply_mask as _slow_mask

__all__ = ["ServedModel", "noise", "serve"]

Infer = Callable[[Dict[str, Any]], Any]
_MAX_REQUEST_BYTES = 2 ** 30
_MAX_VERSION_BYTES = 128
_MAX_WIDTH = 64
_log = logging.getLogger("leash")


def serve(infer: Infer, *, version: str, host: str = "127.0.0.1", port: int = 8000,
          batched: bool = False, width: int = 1, tls: ssl.SSLContext | None = None) -> None:
    """Serves `infer` until the process is interrupted. See ServedModel, which can also reload."""
    ServedModel(infer, version=version, batched=batched, width=width).serve(host, port, tls)


def noise(seed: Any, shape: abc.Sequence[int]) -> Any:
    """Standard normal float32 noise for a sampling policy, which depends on each row's seed alone.

    `seed` is the input that the server's config names in model.seed.name. The result has the given
    `shape`, after a first dimension for the rows if the model is `batched`.
    """
    seeds = np.asarray(seed)
    rows = [np.random.default_rng(one).standard_normal(shape, np.float32) for one in seeds.flat]
    return np.reshape(rows, (*seeds.shape[:-1], *shape))


class ServedModel:
    """A model, and the names that its replies carry.

    `infer` takes a dict of the inputs that the server's config names. Arrays are read-only. It
    gives the actions, [steps, columns], or a dict with "actions" and other outputs. If it is
    `batched`, each input and output has a first dimension for the rows, and texts come as lists.
    An exception fails only its own call.

    Up to `width` calls run at once, each on its own thread, and the server is told so. With one,
    `infer` runs on the thread that called serve().
    """

    def __init__(self, infer: Infer, *, version: str, batched: bool = False, width: int = 1):
        if not isinstance(width, int) or not 1 <= width <= _MAX_WIDTH:
            raise ValueError(f"width must be a whole number from 1 to {_MAX_WIDTH}")
        self._batched, self._width = batched, width
        self._load = _draw_load(infer, version)
        self._sound = self._load  # The last whose loading() ended well, with no other inside it.
        # These have no lock, since a signal's handler could find its own thread holding it. A call
        # and a load each enter their own, and only then look at the other.
        self._running: set[int] = set()  # The threads that are in a call.
        self._loaders: list[tuple[int, object]] = []  # Each block's thread and mark, in turn.

    @contextlib.contextmanager
    def loading(self, version: str, infer: Infer | None = None) -> abc.Iterator[None]:
        """Change the weights inside this block, on any thread. No call runs meanwhile.

        Later replies name `version` and a new load, and come from `infer` if it is given. If the
        block raises, or another block runs inside it, as a second signal's may, nobody knows what
        the weights are. Calls then fail until another block ends, which keeps the failed block's
        `infer` only if it tries the same new version again.
        """
        me = threading.get_ident()
        self._loaders.append(place := (me, object()))
        try:
            # `infer` itself may be loading, or a signal's handler that has interrupted it.
            self._running.discard(me)
            _wait_until(lambda: self._loaders[0][0] == me and not self._running)
            last = self._load if self._sound.version != version == self._load.version else None
            infer = (last or self._sound).infer if infer is None else infer
            self._load = load = _draw_load(infer, version)
            yield
            if self._load is load and self._loaders[0] is place:
                self._sound = load
        finally:
            self._loaders.remove(place)

    def serve(self, host: str = "127.0.0.1", port: int = 8000,
              tls: ssl.SSLContext | None = None) -> None:
        """Prints its URL, and serves until the process is interrupted. Port 0 picks a free one."""
        calls: queue.SimpleQueue[_Call | None] = queue.SimpleQueue()
        # Drawn here, and part of each load's id, so that forks of one process share neither.
        replica = secrets.token_hex(8)

        async def talk(connection: Any) -> None:
            with contextlib.suppress(ConnectionClosed):
                await connection.send(msgpack.packb({"model_version": self._load.version,
                                                     "calls_at_once": self._width,
                                                     "needs_request_rows": True,
                                                     "replica_id": replica}))
                async for request in connection:
                    calls.put(call := _Call(request, time.monotonic(), Future()))
                    await connection.send(await asyncio.wrap_future(call.reply))

        # Linux gives a container's first process no default action for a signal.
        if (os.getpid() == 1 and threading.current_thread() is threading.main_thread()
                and signal.getsignal(signal.SIGTERM) == signal.SIG_DFL):
            signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
        with _listening(talk, host, port, tls) as url:
            for _ in range(self._width - 1):
                threading.Thread(target=self._work, args=(calls, replica), daemon=True).start()
            print(url, flush=True)
            try:
                self._work(calls, replica)
            finally:
                for _ in range(self._width - 1):
                    calls.put(None)

    def _work(self, calls: queue.SimpleQueue[_Call | None], replica: str) -> None:
        while call := calls.get():
            if not call.reply.set_running_or_notify_cancel():
                continue
            try:
                answer = self._answer(call.request, replica)
                # From this a pod learns how far ahead to send its next call.
                answer["served_ms"] = 1e3 * (time.monotonic() - call.came)
                reply = msgpack.packb(answer, default=_pack_array)
            except (KeyboardInterrupt, SystemExit):
                raise
            except BaseException:  # asyncio's CancelledError is no Exception.
                _log.exception("a call failed")
                reply = msgpack.packb({"error": traceback.format_exc()}, unicode_errors="replace")
            call.reply.set_result(reply)

    def _answer(self, request: bytes, replica: str) -> dict[str, Any]:
        inputs = msgpack.unpackb(request, object_hook=_unpack_array)
        ids = inputs.pop("request_id", None)
        # The inputs with a first dimension for the rows: "all", "arrays" or "none". Where a caller
        # does not say, a batch has an id for each row.
        with_rows = inputs.pop("request_rows", "all" if isinstance(ids, list) else "none")
        with self._holding_load() as load:
            if (with_rows == "all") == self._batched:
                outputs = _outputs(load.infer(inputs))
            elif self._batched:
                batch = _each_input(inputs, lambda value: _as_batch(value, with_rows))
                outputs = _outputs(load.infer(batch))
            else:
                rows = [_outputs(load.infer(_each_input(inputs, lambda x: x[row])))
                        for row in range(_count_rows(inputs or ids))]
                # A model may give "done" only when it is.
                outputs = {name: [row.get(name, False if name == "done" else None) for row in rows]
                           for name in set().union(*rows)}
        return {**outputs, "request_id": ids, "model_version": load.version,
                "load_id": f"{replica}-{load.id}"}

    @contextlib.contextmanager
    def _holding_load(self) -> abc.Iterator[_Load]:
        me = threading.get_ident()
        try:
            self._running.add(me)
            while self._loaders:
                self._running.discard(me)
                _wait_until(lambda: not self._loaders)
                self._running.add(me)
            load = self._load
            if self._sound is not load:
                raise RuntimeError("the last load of the weights failed, or ran inside another: "
                                   "load them again")
            yield load
            if self._load is not load:
                raise RuntimeError("weights were loaded during this call, so it has no one version")
        finally:
            self._running.discard(me)


@dataclass(frozen=True)
class _Load:
    infer: Infer
    version: str
    id: str


@dataclass(frozen=True)
class _Call:
    request: bytes
    came: float
    reply: Future[bytes]


def _wait_until(is_so: Callable[[], bool]) -> None:
    while not is_so():
        time.sleep(0.0005)


def _draw_load(infer: Infer, version: str) -> _Load:
    if not isinstance(version, str) or not 0 < len(version.encode()) <= _MAX_VERSION_BYTES:
        raise ValueError(f"version must be a text of 1 to {_MAX_VERSION_BYTES} bytes")
    if not callable(infer):
        raise TypeError("infer must be a function of the inputs, such as policy.infer")
    return _Load(infer, version, secrets.token_hex(8))


@contextlib.contextmanager
def _listening(talk: Callable[[Any], Any], host: str, port: int,
               tls: ssl.SSLContext | None) -> abc.Iterator[str]:
    """Keeps the connections on a thread of their own, so that they stay well during a long call."""
    async def answer_health(first: Any, request: Any) -> Any:
        if isinstance(first, str):  # Before websockets 14, that is the path.
            return (http.HTTPStatus.OK, [], b"") if first == "/healthz" else None
        return first.respond(http.HTTPStatus.OK, "") if request.path == "/healthz" else None

    async def listen() -> Any:
        # With no origin allowed, no web page that the operator opens can call the model.
        server = await getattr(websockets, "serve")(
            talk, host, port, ssl=tls, origins=[None], process_request=answer_health,
            compression=None, ping_interval=None, max_size=_MAX_REQUEST_BYTES)
        # Built without its C part, as Debian's is, websockets takes 6 ms to unmask each megabyte,
        # while the accelerator idles. See journal/real-gpu.md.
        for module in map(sys.modules.get, ["websockets.frames", "websockets.legacy.framing"]):
            if getattr(module, "apply_mask", None) is _slow_mask:
                setattr(module, "apply_mask", _apply_mask)
        for listener in server.sockets:
            # In place of pings, which would time out while `infer` holds Python's lock.
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, True)
        return server

    async def close() -> None:
        server.server.close()
        others = asyncio.all_tasks() - {asyncio.current_task()}
        for task in others:
            task.cancel()
        await asyncio.gather(*others, return_exceptions=True)

    loop = asyncio.new_event_loop()
    thread = threading.Thread(target=loop.run_forever, daemon=True)
    thread.start()
    try:
        server = asyncio.run_coroutine_threadsafe(listen(), loop).result()
        try:
            yield "{}://{}:{}".format("wss" if tls else "ws", f"[{host}]" if ":" in host else host,
                                      next(iter(server.sockets)).getsockname()[1])
        finally:
            asyncio.run_coroutine_threadsafe(close(), loop).result()
    finally:
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        loop.close()


def _apply_mask(data: bytes, mask: bytes) -> bytes:
    if len(data) < 1000:
        return _slow_mask(data, mask)
    words = np.frombuffer(data, np.uint32, len(data) // 4) ^ np.frombuffer(mask, np.uint32)
    return b"".join([words.data, _slow_mask(data[words.nbytes:], mask)])


def _each_input(inputs: dict[str, Any], change: Callable[[Any], Any]) -> dict[str, Any]:
    return {name: _each_input(value, change) if isinstance(value, dict) else change(value)
            for name, value in inputs.items()}


def _count_rows(value: Any) -> int:
    return _count_rows(next(iter(value.values()))) if isinstance(value, dict) else len(value)


def _as_batch(value: Any, with_rows: str) -> Any:
    if not isinstance(value, np.ndarray):
        return [value]
    return value if with_rows == "arrays" else value[np.newaxis]


def _outputs(result: Any) -> dict[str, Any]:
    """Copies of what `infer` gave, since the next call may write to the same buffers."""
    def copy(value: Any) -> Any:
        if isinstance(value, abc.Mapping):
            return {name: copy(each) for name, each in value.items()}
        if isinstance(value, (list, tuple)):
            return [copy(each) for each in value]
        if not hasattr(value, "__array__"):
            return value
        # The rows of an output must be of one type, though one gives False and one NumPy's True.
        array = np.asarray(value)
        return array.item() if array.ndim == 0 else array.copy()

    if result is None:
        raise TypeError("infer returned None: return the actions, or a dict that has them")
    return dict(copy(result if isinstance(result, abc.Mapping) else {"actions": result}))


def _unpack_array(item: dict[Any, Any]) -> Any:
    if b"__ndarray__" not in item:
        return item
    if item[b"dtype"] == "bfloat16":  # NumPy has none. It is the top half of a float32.
        halves = np.frombuffer(item[b"data"], "<u2").astype(np.uint32) << 16
        return halves.view(np.float32).reshape(item[b"shape"])
    return np.frombuffer(item[b"data"], item[b"dtype"]).reshape(item[b"shape"])


def _pack_array(array: Any) -> dict[bytes, Any]:
    if not isinstance(array, np.ndarray):
        raise TypeError(f"infer returned a {type(array).__name__}: give arrays, numbers or texts")
    if array.dtype.kind not in "biufSU":  # Such as JAX's bfloat16.
        array = array.astype(np.float32)
    return {b"__ndarray__": True, b"data": array.tobytes(), b"dtype": array.dtype.str,
            b"shape": array.shape}
