"""Mock models, on threads of the test's own process."""
import asyncio
import io
import json
import secrets
import socket
import struct
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import msgpack
import msgpack_numpy
import numpy as np
import websockets
import zmq

from .basics import free_port

# Lines for a server's [model] table. With the last, the model sees each robot's number.
VELOCITIES = 'output.kind = "velocities"\noutput.step_ms = 100\n'
SMALL = VELOCITIES + 'image = { width = 16, height = 16, fit = "stretch" }\n'
SMALL_WAYPOINTS = SMALL.replace("velocities", "waypoints")
NUMBERED = "state.columns = [0, 1, 2, 3, 4, 5]\n"
TYPES = {
    "UINT8": "u1",
    "FP32": "<f4",
    "INT64": "<i8",
    "INT32": "<i4",
    "BOOL": "?",
    "FP64": "<f8",
    "FP16": "<f2",
}


def steady(v, w=0.0, steps=20):
    return np.tile(np.float32([v, w]), (steps, 1))


def slow(seconds, plan):
    """A KServe policy that takes so long, and gives that plan, or what `plan()` makes."""
    def policy(_):
        time.sleep(seconds)
        return {"actions": plan() if callable(plan) else plan}
    return policy


class Kserve:
    """A KServe v2 model. `policy(inputs)` gives a dict of arrays and texts, or (status, text) for
    an error. A test that reloads it sets `load`. With None, it names none."""

    def __init__(self, policy, version="1", port=None):
        self.load = secrets.token_hex(8)
        self.policy, self.version, self.ready = policy, version, 200
        self.http = Listener(("127.0.0.1", port or free_port()), Handler)
        self.http.model = self
        self.url = f"http://127.0.0.1:{self.http.server_port}/v2/models/nav"
        threading.Thread(target=self.http.serve_forever, daemon=True).start()


class Listener(ThreadingHTTPServer):
    request_queue_size = 128

    def handle_error(self, *_):
        if not isinstance(sys.exc_info()[1], OSError):
            super().handle_error(*_)


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_GET(self):
        self.reply(self.server.model.ready, {"name": "nav"})

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        at = int(self.headers["Inference-Header-Content-Length"])
        request, inputs, model = json.loads(body[:at]), {}, self.server.model
        for tensor in request["inputs"]:
            data = body[at:at + tensor["parameters"]["binary_data_size"]]
            at += len(data)
            if tensor["datatype"] == "BYTES":
                inputs[tensor["name"]] = texts = []
                while data:
                    size = struct.unpack_from("<I", data)[0]
                    texts.append(data[4:4 + size])
                    data = data[4 + size:]
            else:
                inputs[tensor["name"]] = np.frombuffer(data, TYPES[tensor["datatype"]]).reshape(
                    tensor["shape"]
                )
        version, load, outputs = model.version, model.load, model.policy(inputs)
        if isinstance(outputs, tuple):
            return self.reply(outputs[0], {"error": outputs[1]})
        self.reply(
            200,
            {
                "id": request["id"],
                "model_name": "nav",
                "model_version": version,
                "outputs": [
                    {"name": name, "datatype": "BYTES", "shape": [1], "data": [value]}
                    if isinstance(value, str) else
                    {"name": name, "datatype": "FP32", "shape": np.shape(value),
                     "data": np.float32(value).ravel().tolist()}
                    for name, value in ({"load_id": load} | outputs).items() if value is not None
                ],
            },
        )

    def reply(self, status, message):
        body = json.dumps(message).encode()
        self.send_response(status)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


class Openpi:
    """An openpi model. `await policy(inputs)` gives a dict, or a text for an error, after which
    it closes. With None it closes at once, with code 1011. An async generator sends each message
    that it yields. Each dict gets the request's id, the metadata's version and `load`, unless the
    model is `stock`."""

    def __init__(self, policy, metadata=None, stock=False):
        self.stock, self.load = stock, secrets.token_hex(8)
        self.policy, self.metadata = policy, (
            {"model_version": "nav-1"} if metadata is None else metadata
        )
        self.port = free_port()
        self.url = f"ws://127.0.0.1:{self.port}"
        self.socket = socket.create_server(("127.0.0.1", self.port))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        threading.Thread(target=lambda: asyncio.run(self.serve()), daemon=True).start()

    async def serve(self):
        async with websockets.serve(self.talk, sock=self.socket, max_size=None, compression=None):
            await asyncio.Future()

    async def talk(self, connection):
        def from_wire(item):
            return (
                np.frombuffer(item[b"data"], item[b"dtype"]).reshape(item[b"shape"])
                if b"__ndarray__" in item
                else item
            )

        def to_wire(array):
            return {
                b"__ndarray__": True,
                b"data": array.tobytes(),
                b"dtype": array.dtype.str,
                b"shape": array.shape,
            }

        def pack(message, inputs):
            if not self.stock:
                message = {"request_id": inputs.get("request_id"), "load_id": self.load,
                           "model_version": self.metadata.get("model_version")} | message
            return msgpack.packb(message, default=to_wire)

        try:
            await connection.send(msgpack.packb(self.metadata))
            async for request in connection:
                reply = self.policy(inputs := msgpack.unpackb(request, object_hook=from_wire))
                if hasattr(reply, "__aiter__"):
                    async for message in reply:
                        await connection.send(pack(message, inputs))
                    continue
                reply = await reply
                if isinstance(reply, str):
                    await connection.send(reply)
                if reply is None or isinstance(reply, str):
                    return await connection.close(1011)
                await connection.send(reply if isinstance(reply, bytes) else pack(reply, inputs))
        except websockets.ConnectionClosed:
            pass


class Groot:
    """A REP socket that talks as GR00T's policy server does. `policy(observation)` gives the
    actions and the info. `keys` has those of its video, state and language. With `npy`, it packs
    arrays as the older releases do."""

    def __init__(self, policy, keys, npy=False, token=None, port=None):
        self.policy, self.keys, self.npy, self.token = policy, keys, npy, token
        self.port = port or free_port()
        self.url = f"tcp://127.0.0.1:{self.port}"
        self.context = zmq.Context()
        rep = self.context.socket(zmq.REP)
        rep.bind(self.url)
        threading.Thread(target=self.serve, args=[rep], daemon=True).start()

    def close(self):
        self.context.term()

    def to_wire(self, array):
        if not self.npy:
            return msgpack_numpy.encode(array)
        np.save(file := io.BytesIO(), array)
        return {"__ndarray_class__": True, "as_npy": file.getvalue()}

    def from_wire(self, item):
        if not self.npy:
            return msgpack_numpy.decode(item)
        return np.load(io.BytesIO(item["as_npy"])) if "__ndarray_class__" in item else item

    def get_modality_config(self):
        mark = "__ModalityConfig_class__" if self.npy else "__ModalityConfig__"
        return {kind: {mark: True, "as_json": {"delta_indices": [0], "modality_keys": keys}}
                for kind, keys in self.keys.items()}

    def get_action(self, observation, options=None):
        videos, states, texts = ([observation[kind][key] for key in self.keys[kind]]
                                 for kind in ("video", "state", "language"))
        rows = len(videos[0])
        for arrays, dtype, ndim in (videos, np.uint8, 5), (states, np.float32, 3):
            assert all((a.dtype, a.ndim, a.shape[:2]) == (dtype, ndim, (rows, 1)) for a in arrays)
        assert all([list(map(type, row)) for row in text] == [[str]] * rows for text in texts)
        return self.policy(observation)

    def answer(self, request):
        if request.get("api_token") != self.token:
            return {"error": "wrong token"}
        try:
            return getattr(self, request["endpoint"])(**request.get("data", {}))
        except Exception as error:
            return {"error": repr(error)}

    def serve(self, rep):
        try:
            while True:
                request = msgpack.unpackb(rep.recv(), object_hook=self.from_wire)
                rep.send(msgpack.packb(self.answer(request), default=self.to_wire))
        except zmq.ContextTerminated:
            rep.close(linger=0)
