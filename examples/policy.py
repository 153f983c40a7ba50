"""A policy that steers to the goal in its prompt.

    /usr/bin/python3 examples/policy.py &
    build/leash run examples/policy.toml --out /tmp/policy

It needs Debian's python3-websockets, python3-msgpack and python3-numpy, and leash.py beside it.
"""

import argparse
import math
import re
from typing import Any

import numpy as np

import leash

STEPS, STEP_S = 20, 0.1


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


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--port", type=int, default=8000, help="0 picks a free one")
    leash.serve(infer, version="example-1", port=parser.parse_args().port)
