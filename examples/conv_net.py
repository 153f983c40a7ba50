"""A small convolutional net under ONNX Runtime, which takes batches.

    micromamba create -p /tmp/onnx -c conda-forge onnxruntime onnx websockets msgpack-python
    /tmp/onnx/bin/python examples/conv_net.py &
    build/leash run examples/conv_net.toml --out /tmp/conv_net

Its weights are random. From the image it picks a speed of 0.8 to 0.9 m/s, and the
heading is policy.py's. As in large policies, most of its time goes into reading weights, which
the rows of a batch share.
"""

import argparse
from typing import Any

import numpy as np
import onnxruntime
from onnx import TensorProto, helper, numpy_helper

import leash
import policy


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


def infer(batch: dict[str, Any]) -> Any:
    """Each input has a first dimension for the rows, as the actions do."""
    shares, = NET.run(None, {"image": batch["observation/image"]})
    actions = np.stack([policy.infer({"observation/state": state, "prompt": prompt})
                        for state, prompt in zip(batch["observation/state"], batch["prompt"])])
    actions[:, :, 0] *= shares
    # The warm-up names no goal. Creeping shows the net's output to `leash server --check`.
    actions[:, -1, 0] = 0.1 * shares[:, 0]
    return actions


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--port", type=int, default=8000)
    leash.serve(infer, version="conv-net-1", port=parser.parse_args().port, batched=True)
