"""Serves a model to `leash server`, over openpi's protocol. See docs/models.md.

    import leash
    leash.serve(infer, version="nav-2026-06")

Each reply names its request, the model's version, and this load of its weights.

This file needs nothing else of Leash. Where Leash is not installed, copy it beside the model as
leash.py. It needs Python 3.8 or later, and `pip install numpy msgpack`.
"""

# msgpack has no types, and a robot's computer may lack both packages.
# mypy: disable-error-code="import"
from __future__ import annotations

import base64
import contextlib
import hashlib
import logging
import queue
import secrets
import socket
import socketserver
import ssl
import struct
import threading
import traceback
from collections import abc
from concurrent.futures import Future
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler
from typing import Any, Callable, Dict

import msgpack
import numpy as np

__all__ = ["ServedModel", "serve"]

Infer = Callable[[Dict[str, Any]], Any]
_MAX_REQUEST_BYTES = 2 ** 30
_MAX_VERSION_BYTES = 128
_MAX_WIDTH = 64
_log = logging.getLogger("leash")


def serve(infer: Infer, *, version: str, host: str = "127.0.0.1", port: int = 8000,
          batched: bool = False, width: int = 1, tls: ssl.SSLContext | None = None) -> None:
    """Serves `infer` until the process is interrupted. See ServedModel, which can also reload."""
    ServedModel(infer, version=version, batched=batched, width=width).serve(host, port, tls)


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
        self._is_whole = True  # The last loading() did not fail.
        self._changed = threading.Condition()
        self._running: set[int] = set()  # The threads that are in a call.
        self._loaders = 0
        self._one_loader = threading.RLock()

    @contextlib.contextmanager
    def loading(self, version: str, infer: Infer | None = None) -> abc.Iterator[None]:
        """Change the weights inside this block, on any thread. No call runs meanwhile.

        Later replies name `version` and a new load, and come from `infer` if it is given. If the
        block raises, nobody knows what the weights are, so calls fail until another block ends.
        """
        _check_version(version)
        with self._changed:
            self._loaders += 1
            # `infer` itself may be loading, or a signal's handler that has interrupted it.
            self._running.discard(threading.get_ident())
            self._changed.notify_all()
        try:
            with self._one_loader:
                with self._changed:
                    self._changed.wait_for(lambda: not self._running)
                self._is_whole = False
                self._load = _draw_load(self._load.infer if infer is None else infer, version)
                yield
                self._is_whole = True
        finally:
            with self._changed:
                self._loaders -= 1
                self._changed.notify_all()

    def serve(self, host: str = "127.0.0.1", port: int = 8000,
              tls: ssl.SSLContext | None = None) -> None:
        """Prints its URL, and serves until the process is interrupted. Port 0 picks a free one."""
        with self._one_loader:
            # Processes that were forked from one must not share an id.
            self._load = _draw_load(self._load.infer, self._load.version)
        calls: queue.SimpleQueue[_Call | None] = queue.SimpleQueue()
        replica = secrets.token_hex(8)

        def greet() -> Any:
            return msgpack.packb({"model_version": self._load.version,
                                  "calls_at_once": self._width, "replica_id": replica})

        def answer(request: memoryview) -> bytes:
            calls.put(call := _Call(request, Future()))
            return call.reply.result()

        with _Listener(host, port, tls, greet, answer) as listener:
            threading.Thread(target=listener.serve_forever, daemon=True).start()
            try:
                for _ in range(self._width - 1):
                    threading.Thread(target=self._work, args=(calls,), daemon=True).start()
                print(listener.url, flush=True)
                self._work(calls)
            finally:
                listener.hang_up()
                for _ in range(self._width - 1):
                    calls.put(None)

    def _work(self, calls: queue.SimpleQueue[_Call | None]) -> None:
        while call := calls.get():
            try:
                reply = msgpack.packb(self._answer(call.request), default=_pack_array)
            except Exception:
                _log.exception("a call failed")
                reply = msgpack.packb({"error": traceback.format_exc()}, unicode_errors="replace")
            call.reply.set_result(reply)

    def _answer(self, request: memoryview) -> dict[str, Any]:
        inputs = msgpack.unpackb(request, object_hook=_unpack_array)
        # A batch has an id for each row.
        ids = inputs.pop("request_id", None)
        with self._holding_load() as load:
            if isinstance(ids, list) == self._batched:
                outputs = _outputs(load.infer(inputs))
            elif self._batched:
                outputs = _outputs(load.infer(_each_input(inputs, _as_batch)))
            else:
                rows = [_outputs(load.infer(_each_input(inputs, lambda x: x[row])))
                        for row in range(len(ids))]
                outputs = {name: [row.get(name) for row in rows] for name in rows[0]}
        return {**outputs, "request_id": ids, "model_version": load.version, "load_id": load.id}

    @contextlib.contextmanager
    def _holding_load(self) -> abc.Iterator[_Load]:
        with self._changed:
            self._changed.wait_for(lambda: self._loaders == 0)
            self._running.add(threading.get_ident())
            load = self._load
        try:
            if not self._is_whole:
                raise RuntimeError("the last load of the weights failed: load them again")
            yield load
            if self._load is not load:
                raise RuntimeError("weights were loaded during this call, so it has no one version")
        finally:
            with self._changed:
                self._running.discard(threading.get_ident())
                self._changed.notify_all()


@dataclass(frozen=True)
class _Load:
    infer: Infer
    version: str
    id: str


@dataclass(frozen=True)
class _Call:
    request: memoryview
    reply: Future[bytes]


def _check_version(version: str) -> None:
    if not isinstance(version, str) or not 0 < len(version.encode()) <= _MAX_VERSION_BYTES:
        raise ValueError(f"version must be a text of 1 to {_MAX_VERSION_BYTES} bytes")


def _draw_load(infer: Infer, version: str) -> _Load:
    _check_version(version)
    if not callable(infer):
        raise TypeError("infer must be a function of the inputs, such as policy.infer")
    return _Load(infer, version, secrets.token_hex(8))


def _each_input(inputs: dict[str, Any], change: Callable[[Any], Any]) -> dict[str, Any]:
    return {name: _each_input(value, change) if isinstance(value, dict) else change(value)
            for name, value in inputs.items()}


def _as_batch(value: Any) -> Any:
    return value[np.newaxis] if isinstance(value, np.ndarray) else [value]


def _outputs(result: Any) -> dict[str, Any]:
    """Copies of what `infer` gave, since the next call may write to the same buffers."""
    def copy(value: Any) -> Any:
        if isinstance(value, abc.Mapping):
            return {name: copy(each) for name, each in value.items()}
        if isinstance(value, (list, tuple)):
            return [copy(each) for each in value]
        return np.asarray(value).copy() if hasattr(value, "__array__") else value

    if result is None:
        raise TypeError("infer returned None: return the actions, or a dict that has them")
    return dict(copy(result if isinstance(result, abc.Mapping) else {"actions": result}))


def _unpack_array(item: dict[Any, Any]) -> Any:
    if b"__ndarray__" not in item:
        return item
    return np.frombuffer(item[b"data"], item[b"dtype"]).reshape(item[b"shape"])


def _pack_array(array: Any) -> dict[bytes, Any]:
    if not isinstance(array, np.ndarray):
        raise TypeError(f"infer returned a {type(array).__name__}: give arrays, numbers or texts")
    if array.dtype.kind not in "biufSU":  # Such as JAX's bfloat16.
        array = array.astype(np.float32)
    return {b"__ndarray__": True, b"data": array.tobytes(), b"dtype": array.dtype.str,
            b"shape": array.shape}


class _Listener(socketserver.ThreadingTCPServer):
    """Gives each connection a thread."""

    allow_reuse_address = daemon_threads = True
    request_queue_size = 128

    def __init__(self, host: str, port: int, tls: ssl.SSLContext | None,
                 greet: Callable[[], bytes], answer: Callable[[memoryview], bytes]):
        self.address_family = socket.AF_INET6 if ":" in host else socket.AF_INET
        super().__init__((host, port), _Websocket)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, True)
        if tls:
            self.socket = tls.wrap_socket(self.socket, server_side=True,
                                          do_handshake_on_connect=False)
        self.greet, self.answer = greet, answer
        self.connections: set[socket.socket] = set()
        self.url = "{}://{}:{}".format("wss" if tls else "ws", f"[{host}]" if ":" in host else host,
                                       self.server_address[1])

    def hang_up(self) -> None:
        self.shutdown()
        for connection in self.connections.copy():
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


class _Websocket(BaseHTTPRequestHandler):
    """A server's end of RFC 6455, with no extensions.

    The websockets package copies a request several times, and some of its builds unmask it in
    Python. That took most of a large call's time (journal/model-identity.md).
    """

    MORE, TEXT, BINARY, CLOSE, PING, PONG = 0, 1, 2, 8, 9, 10
    LAST = MASKED = 0x80
    KEY_SUFFIX = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11"
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: _Listener

    def handle(self) -> None:
        self.server.connections.add(self.connection)
        try:
            with contextlib.suppress(OSError):
                self.handle_one_request()
        finally:
            self.server.connections.discard(self.connection)

    def log_message(self, format: str, *args: Any) -> None:
        _log.debug(format, *args)

    def do_GET(self) -> None:
        key = self.headers.get("Sec-WebSocket-Key")
        if "Origin" in self.headers:
            return self.send_error(403, "No web page may call the model")
        if key is None and self.path != "/healthz":
            return self.send_error(426, "This is a model's websocket: begin its URL with ws")
        if key is None:
            return self._reply(200, {"Content-Length": "0", "Connection": "close"})
        proof = base64.b64encode(hashlib.sha1((key + self.KEY_SUFFIX).encode()).digest()).decode()
        self._reply(101, {"Upgrade": "websocket", "Connection": "Upgrade",
                          "Sec-WebSocket-Accept": proof})
        self._send(self.BINARY, self.server.greet())
        while (request := self._receive()) is not None:
            self._send(self.BINARY, self.server.answer(request))

    def _reply(self, status: int, headers: dict[str, str]) -> None:
        self.send_response(status)
        for header in headers.items():
            self.send_header(*header)
        self.end_headers()

    def _send(self, kind: int, payload: bytes) -> None:
        size = len(payload)
        length = (struct.pack("!B", size) if size < 126 else
                  struct.pack("!BH", 126, size) if size < 2 ** 16 else
                  struct.pack("!BQ", 127, size))
        self.wfile.write(bytes([self.LAST | kind]) + length + payload)

    def _receive(self) -> memoryview | None:
        """The next message, or None once the connection is closed."""
        parts: list[memoryview] = []
        room = _MAX_REQUEST_BYTES
        while True:
            first, second = self._read(2)
            kind, size = first & ~self.LAST, second & ~self.MASKED
            is_control = kind in (self.CLOSE, self.PING, self.PONG) and size < 126
            is_data = kind in ((self.MORE,) if parts else (self.TEXT, self.BINARY))
            if size >= 126:
                size = int.from_bytes(self._read(2 if size == 126 else 8), "big")
            if not second & self.MASKED or not (is_control or is_data) or size > room:
                self._send(self.CLOSE, struct.pack("!H", 1009 if size > room else 1002))
                return None
            payload = self._read_masked(size)
            if kind == self.CLOSE:
                self._send(self.CLOSE, bytes(payload[:2]))
                return None
            if kind == self.PING:
                self._send(self.PONG, bytes(payload))
            if is_data:
                parts.append(payload)
                room -= size
                if first & self.LAST:
                    return payload if len(parts) == 1 else memoryview(b"".join(parts))

    def _read(self, size: int) -> bytes:
        data = self.rfile.read(size)
        if len(data) < size:
            raise ConnectionResetError
        return data

    def _read_masked(self, size: int) -> memoryview:
        mask = np.frombuffer(self._read(4), np.uint32)
        words = np.empty((size + 3) // 4, np.uint32)
        payload = words.view(np.uint8).data[:size]
        if self.rfile.readinto(payload) < size:  # type: ignore[attr-defined]
            raise ConnectionResetError
        words ^= mask
        return payload
