"""python3 serve.py NET MS CLIP serves the net, as slowly as a model that takes MS milliseconds."""

import sys
import time
from typing import Any

import torch

import leash
from train import TOP, load
from yard import PILLARS

net, takes_s, clips = load(sys.argv[1]), float(sys.argv[2]) / 1000, sys.argv[3] == "True"


def infer(inputs: dict[str, Any]) -> dict[str, Any]:
    ends = time.monotonic() + takes_s
    pillar = list(PILLARS).index(inputs["prompt"].split()[-2])
    actions, done = net(torch.tensor(inputs["observation/image"][None]))
    time.sleep(max(0, ends - time.monotonic()))
    plan = actions[0, pillar].numpy()
    return {"actions": plan.clip(-TOP, TOP) if clips else plan,
            "done": done[0, pillar].sigmoid().item()}


leash.serve(infer, version="pillars-1", port=0, width=64)
