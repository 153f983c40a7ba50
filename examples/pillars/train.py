"""Teaches a small convolutional net to drive from pixels alone, by cloning a demonstrator.

Given a table of examples/training_table.py, it also clones the people who drove in that.
"""

import itertools
import json
import math
import sys
from pathlib import Path
from typing import Any

import numpy as np
import torch
from PIL import Image
from torch import nn

import yard

WIDTH, HEIGHT, STEPS, STEP_S = 64, 48, 20, 0.1
TOP = np.array([1.0, 1.5])  # The robot's limits, in m/s and rad/s.
torch.set_num_threads(1)


class Net(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        eyes = [layer for before, after in ((3, 8), (8, 16), (16, 16)) for layer in
                (nn.Conv2d(before, after, 3, 2, 1), nn.BatchNorm2d(after), nn.ReLU())]
        self.layers = nn.Sequential(
            *eyes, nn.Flatten(), nn.Linear(WIDTH * HEIGHT // 4, 128), nn.ReLU(),
            nn.Linear(128, 128), nn.ReLU(), nn.Linear(128, len(yard.PILLARS) * (2 * STEPS + 1)))

    def forward(self, images: Any) -> tuple[Any, Any]:
        """For each image and pillar: the plan, and the log-odds that the robot has arrived."""
        out = self.layers(images.permute(0, 3, 1, 2) / 255).unflatten(1, (len(yard.PILLARS), -1))
        return out[..., 1:].unflatten(2, (STEPS, 2)), out[..., 0]


def demonstrate(goals: Any) -> Any:
    """Plans for goals that are given as forward + left * 1j. It turns left until it sees one.

    It drives at the robot's limits, as a person does. So the net's plans often pass them a little.
    """
    unseen, steps = abs(np.angle(goals)) > yard.HALF_VIEW, []
    for _ in range(STEPS):
        v = np.clip(1.2 * (abs(goals) - 0.6), 0, TOP[0]) * np.cos(np.angle(goals)).clip(0) ** 3
        w = np.clip(1.5 * np.angle(goals), -TOP[1], TOP[1])
        steps.append(np.stack([np.where(unseen, 0, v), np.where(unseen, 1, w)], -1))
        goals = (goals - v * STEP_S) * np.exp(-1j * w * STEP_S)
    return np.stack(steps, -2)


def draw_views(count: int, random: Any) -> tuple[Any, Any]:
    """Pictures from random places, and where each pillar lies from there."""
    pillars = np.array([complex(each.x, each.y) for each in yard.PILLARS.values()])
    images: list[Any] = []
    goals = []
    while len(images) < count:
        bearing = random.uniform(0, math.tau)
        at = random.choice(pillars) - (0.45 + 5 * random.random() ** 1.7) * np.exp(1j * bearing)
        if abs(at) > 4.5 or abs(pillars - at).min() < 0.45:
            continue
        yaw = bearing + random.normal(0, 0.6)
        axes = yard.axes_of(yaw, random.normal(0, 0.01))
        images.append(yard.render(axes @ yard.CAMERA_AT + (at.real, at.imag, 0.1), axes,
                                  (WIDTH, HEIGHT)))
        goals.append((pillars - at) * np.exp(-1j * yaw))
    return np.array(images), np.array(goals)


class Rescues:
    """The rows of a table in which a person drove."""

    def __init__(self, folder: Path) -> None:
        rows = [row for row in map(json.loads, (folder / "table.jsonl").read_text().splitlines())
                if row["driver"] == "person"]
        if not rows:
            raise SystemExit(f"no person drove in {folder}")
        # The demonstrator's pictures are sharp. A net must not tell these from them by their blur.
        ways = itertools.cycle([Image.NEAREST, Image.BILINEAR])
        self.images = torch.tensor(np.array([
            np.asarray(Image.open(folder / row["image"]).resize((WIDTH, HEIGHT), way))
            for row, way in zip(rows, ways)]))
        self.pillars = torch.tensor([list(yard.PILLARS).index(row["task"].split()[-2])
                                     for row in rows])
        self.actions, self.on_plan = (torch.tensor([row[key] for row in rows])
                                      for key in ("action", "on_plan"))

    def error(self, plans: Any, rows: Any) -> Any:
        """Of the net's plans for those rows, on the steps that the person drove."""
        own, driven = plans[torch.arange(len(rows)), self.pillars[rows]], self.on_plan[rows]
        return nn.functional.smooth_l1_loss(own[driven], self.actions[rows][driven], beta=0.05)


def train(file: Path, updates: int, seed: int, table: Path | None = None) -> None:
    torch.manual_seed(seed)
    rescues = Rescues(table) if table else None
    views, goals = draw_views(4 * updates, np.random.default_rng(seed))
    images, plans = torch.tensor(views), torch.tensor(demonstrate(goals)).float()
    arrived = torch.tensor((abs(goals) < 0.9) & (abs(np.angle(goals)) < 0.5)).float()
    net = Net()
    optimiser = torch.optim.AdamW(net.parameters())
    schedule = torch.optim.lr_scheduler.OneCycleLR(optimiser, 6e-3, total_steps=updates)
    for update in range(1, updates + 1):
        rows = torch.randint(len(images), (32,))
        batch = images[rows]
        if rescues:
            rescued = torch.randint(len(rescues.images), (8,))
            batch = torch.cat([batch, rescues.images[rescued]])
        plan, done = net(batch)
        loss: Any = (
            nn.functional.smooth_l1_loss(plan[:32], plans[rows], beta=0.05)
            + 0.2 * nn.functional.binary_cross_entropy_with_logits(done[:32], arrived[rows]))
        if rescues:
            loss += 0.25 * rescues.error(plan[32:], rescued)
        optimiser.zero_grad()
        loss.backward()
        optimiser.step()
        schedule.step()
        if update % 500 == 0:
            print(f"update {update} of {updates}: loss {loss.item():.3f}", file=sys.stderr)
    torch.save(net.state_dict(), draft := file.with_suffix(".draft"))
    draft.rename(file)


def load(file: str) -> Any:
    net = Net().eval().requires_grad_(False)
    net.load_state_dict(torch.load(file))
    return net
