"""A small convolutional net under ONNX Runtime, which takes batches over openpi or KServe v2.

    micromamba create -p /tmp/onnx -c conda-forge onnxruntime onnx websockets msgpack-python
    /tmp/onnx/bin/python examples/conv_net.py kserve &
    build/leash run examples/conv_net.toml --out /tmp/conv_net

Its weights are random. From the image it picks a speed of 0.8 to 0.9 m/s, and the
heading is policy.py's. As in large policies, most of its time goes into reading weights, which
the rows of a batch share.
"""

import argparse
import asyncio
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

import numpy as np
import onnxruntime
from onnx import TensorProto, helper, numpy_helper

import policy

VERSION = "conv-net-1"
JSON_BYTES = "Inference-Header-Content-Length"


def build_net(width: int = 2048, depth: int = 24) -> Any:
    random = np.random.default_rng(1)
    nodes: list[Any] = []
    weights: list[Any] = []

    def apply(operator: str, *inputs: Any, **attributes: Any) -> str:
        names = []
        for given in inputs:
            if not isinstance(given, str):
                weights.append(numpy_helper.from_array(np.float32(given), f"w{len(weights)}"))
            names.append(given if isinstance(given, str) else weights[-1].name)
        nodes.append(helper.make_node(operator, names, [f"n{len(nodes)}"], **attributes))
        return f"n{len(nodes) - 1}"

    def drawn(fan_in: int, *shape: int) -> Any:
        return random.standard_normal(shape, np.float32) * (2 / fan_in) ** 0.5

    x = apply("Div", apply("Cast", "image", to=TensorProto.FLOAT), 255)
    x = apply("Transpose", x, perm=[0, 3, 1, 2])
    for before, after in (3, 16), (16, 32), (32, 64), (64, 64):
        x = apply("Relu", apply("Conv", x, drawn(9 * before, after, before, 3, 3), strides=[2, 2]))
    x = apply("Flatten", apply("GlobalAveragePool", x))
    for before in [64] + [width] * depth:
        x = apply("Relu", apply("MatMul", x, drawn(before, before, width)))
    x = apply("Sigmoid", apply("MatMul", x, drawn(width, width, 1)))
    share = apply("Add", apply("Mul", x, 0.1), 0.9)
    graph = helper.make_graph(
        nodes, "conv_net",
        [helper.make_tensor_value_info("image", TensorProto.UINT8, ["rows", 224, 224, 3])],
        [helper.make_tensor_value_info(share, TensorProto.FLOAT, ["rows", 1])], weights)
    model = helper.make_model(graph, opset_imports=[helper.make_opsetid("", 17)], ir_version=8)
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    return onnxruntime.InferenceSession(model.SerializeToString(), options)


NET = build_net()
ONE_AT_A_TIME = threading.Lock()


def infer(batch: dict[str, Any]) -> Any:
    """With max_batch above 1, each input has a first dimension for the rows, as the actions do."""
    images = batch["observation/image"].reshape(-1, 224, 224, 3)
    states = batch["observation/state"].reshape(len(images), -1)
    with ONE_AT_A_TIME:
        shares, = NET.run(None, {"image": images})
    actions = np.stack([policy.infer({"observation/state": state, "prompt": prompt})
                        for state, prompt in zip(states, np.ravel(batch["prompt"]))])
    actions[:, :, 0] *= shares
    # The warm-up names no goal. Creeping shows the net's output to `leash server --check`.
    actions[:, -1, 0] = 0.1 * shares[:, 0]
    return actions


def read_tensor(entry: dict[str, Any], data: bytes) -> Any:
    if entry["datatype"] != "BYTES":
        dtype = {"UINT8": "u1", "FP32": "<f4"}[entry["datatype"]]
        return np.frombuffer(data, dtype).reshape(entry["shape"])
    texts = []
    while data:
        end = 4 + int.from_bytes(data[:4], "little")
        texts.append(data[4:end].decode())
        data = data[end:]
    return texts


class KServe(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self) -> None:
        self.reply({"name": "conv_net"})

    def do_POST(self) -> None:
        request = json.loads(self.rfile.read(int(self.headers[JSON_BYTES])))
        actions = infer({
            entry["name"]: read_tensor(entry,
                                       self.rfile.read(entry["parameters"]["binary_data_size"]))
            for entry in request["inputs"]})
        output = {"name": "actions", "datatype": "FP32", "shape": actions.shape}
        self.reply({"id": request["id"], "model_version": VERSION,
                    "outputs": [{**output, "data": actions.ravel().tolist()}]})

    def reply(self, message: dict[str, Any]) -> None:
        body = json.dumps(message).encode()
        self.send_response_only(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("protocol", choices=["openpi", "kserve"])
    parser.add_argument("--port", type=int, default=8000)
    arguments = parser.parse_args()
    if arguments.protocol == "openpi":
        asyncio.run(policy.serve(infer, VERSION, arguments.port))
    else:
        server = ThreadingHTTPServer(("127.0.0.1", arguments.port), KServe)
        print(f"http://127.0.0.1:{server.server_port}/v2/models/conv_net", flush=True)
        server.serve_forever()
