"""A model that takes no time, behind leash.serve, to show what that adds to a call.

    PYTHONPATH=build/python /usr/bin/python3 bench/adapters/instant_model.py 8000 &
    OPENPI_URL=ws://127.0.0.1:8000 build/bench/adapters/adapter_bench --benchmark_filter=call/0/
"""

import sys

import numpy as np

import leash

leash.serve(lambda batch: np.zeros((len(batch["prompt"]), 20, 2), np.float32),
            version="instant", port=int(sys.argv[1]), batched=True)
