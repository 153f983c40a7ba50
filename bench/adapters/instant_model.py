"""A model that takes no time, to show what leash.serve or GR00T's kind of server adds to a call.

    PYTHONPATH=build/python /usr/bin/python3 bench/adapters/instant_model.py ws 8000 &
    MODEL_URL=ws://127.0.0.1:8000 build/bench/adapters/adapter_bench --benchmark_filter=call/0/

For GR00T, write tcp in place of each ws.
"""

import importlib
import sys

import numpy as np

import leash

scheme, port = sys.argv[1:]
if scheme == "ws":
    leash.serve(lambda batch: np.zeros((len(batch["prompt"]), 20, 2), np.float32),
                version="instant", port=int(port), batched=True)
else:
    zmq, arrays = map(importlib.import_module, ["zmq", "msgpack_numpy"])
    socket = zmq.Context().socket(zmq.REP)
    socket.bind(f"tcp://127.0.0.1:{port}")
    while True:
        rows = len(arrays.unpackb(socket.recv())["data"]["observation"]["prompt"])
        socket.send(arrays.packb([{"actions": np.zeros((rows, 20, 2), np.float32)},
                                  {"model_version": "instant", "load_id": "1"}]))
