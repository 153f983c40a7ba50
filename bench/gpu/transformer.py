"""A vision-language-action transformer with the shape of pi0.5, in bf16, with random weights.

It is meant to cost and to round as the real one does: an image encoder, a language model that
reads the pictures and the prompt once, and a smaller expert that denoises 50 steps ten times over.
"""

# Debian 12's PyTorch, whose types are checked, is older than this needs.
# mypy: disable-error-code="attr-defined, no-untyped-call"
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import torch
import torch.nn.functional as F

STEPS, COLUMNS, FLOW_STEPS, PROMPT_TOKENS, SIDE, PATCH = 50, 32, 10, 200, 224, 14


@dataclass(frozen=True)
class Tower:
    depth: int
    width: int
    hidden: int
    heads: int
    key_heads: int
    head_width: int
    gated: bool = True


# The vocabulary, and the towers for images, language and actions.
SIZES = {
    "pi0.5": (257_152, Tower(27, 1152, 4304, 16, 16, 72, False), Tower(18, 2048, 16_384, 8, 1, 256),
              Tower(18, 1024, 4096, 8, 1, 256)),
    "tiny": (256, Tower(1, 8, 8, 1, 1, 8, False), Tower(1, 8, 8, 2, 1, 4), Tower(1, 8, 8, 2, 1, 4)),
}


class Transformer:
    def __init__(self, size: str, cameras: int, device: str) -> None:
        torch.manual_seed(1)
        self.device, self.cameras, self.weights = device, cameras, 0
        words, self.vision, self.language, self.expert = SIZES[size]
        self.layers = [[self._layer(tower) for _ in range(tower.depth)]
                       for tower in (self.vision, self.language, self.expert)]
        self.patches = self._drawn(self.vision.width, 3 * PATCH * PATCH)
        self.projection = self._drawn(self.language.width, self.vision.width)
        self.words = self._drawn(words, self.language.width) * self.language.width ** 0.5
        self.times = self._drawn(FLOW_STEPS, self.expert.width)
        self.actions_in = self._drawn(self.expert.width, COLUMNS)
        self.actions_out = self._drawn(COLUMNS, self.expert.width)

    def _drawn(self, outputs: int, inputs: int) -> Any:
        self.weights += outputs * inputs
        return (torch.randn(outputs, inputs, device=self.device) / inputs ** 0.5).bfloat16()

    def _layer(self, of: Tower) -> list[Any]:
        return [self._drawn((of.heads + 2 * of.key_heads) * of.head_width, of.width),
                self._drawn(of.width, of.heads * of.head_width),
                self._drawn(of.hidden * (1 + of.gated), of.width), self._drawn(of.width, of.hidden)]

    @staticmethod
    def _run(of: Tower, layers: list[Any], x: Any, past: Any = None) -> tuple[Any, list[Any]]:
        """The tower's output, and each layer's keys and values. It also attends to `past`."""
        rows, tokens, _ = x.shape
        memory = []
        for index, (attend, gather, widen, narrow) in enumerate(layers):
            heads = F.linear(F.rms_norm(x, [of.width]), attend).unflatten(2, (-1, of.head_width))
            query, *known = heads.transpose(1, 2).split([of.heads, of.key_heads, of.key_heads], 1)
            memory.append(known)
            if past:
                known = [torch.cat(pair, 2) for pair in zip(past[index], known)]
            # Heads that share their keys are more queries of one head.
            found = F.scaled_dot_product_attention(
                query.reshape(rows, of.key_heads, -1, of.head_width), *known)
            x = x + F.linear(found.reshape(rows, of.heads, tokens, -1).transpose(1, 2).flatten(2),
                             gather)
            hidden, *gate = F.linear(F.rms_norm(x, [of.width]), widen).split(of.hidden, -1)
            hidden = F.gelu(hidden, approximate="tanh")
            x = x + F.linear(hidden * gate[0] if gate else hidden, narrow)
        return F.rms_norm(x, [of.width]), memory

    def __call__(self, images: Any, tokens: Any, noise: Any) -> Any:
        """Gives [rows, STEPS, COLUMNS], as `noise` is. Each camera sees the one image."""
        rows = len(images)
        pixels = (images.bfloat16() / 127.5 - 1).repeat_interleave(self.cameras, 0)
        patches = pixels.unfold(1, PATCH, PATCH).unfold(2, PATCH, PATCH).flatten(3).flatten(1, 2)
        seen, _ = self._run(self.vision, self.layers[0], F.linear(patches, self.patches))
        seen = F.linear(seen, self.projection).reshape(rows, -1, self.language.width)
        _, past = self._run(self.language, self.layers[1], torch.cat([seen, self.words[tokens]], 1))
        for time in self.times:
            x = F.linear(noise.bfloat16(), self.actions_in) + time
            x, _ = self._run(self.expert, self.layers[2], x, past)
            noise = noise - F.linear(x, self.actions_out).float() / FLOW_STEPS
        return noise


def as_graphs(net: Callable[..., Any]) -> Callable[..., Any]:
    """Captures a CUDA graph at each size's first call, so that Python launches no more kernels."""
    graphs: dict[int, Any] = {}
    pool = torch.cuda.graph_pool_handle()

    def replay(*inputs: Any) -> Any:
        if (rows := len(inputs[0])) not in graphs:
            kept, graph = [each.clone() for each in inputs], torch.cuda.CUDAGraph()
            net(*kept)
            with torch.cuda.graph(graph, pool=pool):
                graphs[rows] = graph, kept, net(*kept)
        graph, kept, output = graphs[rows]
        for place, given in zip(kept, inputs):
            place.copy_(given)
        graph.replay()
        return output

    return replay
