"""Draws a robot's path through the yard, beside three views from its camera."""

import math
from pathlib import Path
from typing import Any

import numpy as np
from PIL import Image, ImageDraw

import yard

WIDTH, HEIGHT = 1240, 720  # Twice what is saved, for smooth edges.
EYE, AXES = np.array([-4.4, -0.7, 2.7]), yard.axes_of(yaw=0.19, pitch=0.6)


def draw(track: Any, file: Path) -> None:
    path = np.column_stack([track[:, 1:3], np.zeros(len(track))])
    robot = yard.Cylinder(path[-1, 0], path[-1, 1], (250, 170, 30), radius=0.28, height=0.25)
    scene = Image.fromarray(yard.render(EYE, AXES, (WIDTH, HEIGHT), [robot]))
    ahead, left, up = ((path - EYE) @ AXES).T
    scale = WIDTH / 2 / math.tan(yard.HALF_VIEW) / ahead
    traced = scene.copy()
    ImageDraw.Draw(traced).line(list(zip(WIDTH / 2 - left * scale, HEIGHT / 2 - up * scale)),
                                fill="white", width=3)
    is_floor = np.ptp(np.asarray(scene), axis=2) == 0
    scene.paste(traced, mask=Image.fromarray(is_floor))

    page = Image.new("RGB", (WIDTH // 2 + 160, HEIGHT // 2), "white")
    page.paste(scene.reduce(2))
    for place, fifth in enumerate(np.array_split(track, 5)[1:4]):
        if len(moving := fifth[fifth[:, 3] > 0.3]) > 1:
            (_, x, y, *_), (_, next_x, next_y, *_) = moving[place * (len(moving) - 2) // 3:][:2]
            axes = yard.axes_of(math.atan2(next_y - y, next_x - x), 0)
            page.paste(Image.fromarray(yard.render((x, y, 0.4), axes, (156, 118))),
                       (WIDTH // 2 + 4, 121 * place))
    page.save(file, optimize=True)
