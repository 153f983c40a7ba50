"""A round yard with three coloured pillars, and a ray caster that takes pictures of it."""

import math
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np


class Cylinder(NamedTuple):
    x: float
    y: float
    rgb: tuple[int, int, int]
    radius: float = 0.17
    height: float = 0.8


PILLARS = {"red": Cylinder(2.6, 0.0, (230, 50, 40)), "green": Cylinder(-1.3, 2.25, (40, 190, 70)),
           "blue": Cylinder(-1.3, -2.25, (50, 90, 235))}
WALL = Cylinder(0, 0, (190, 175, 150), radius=6, height=1.8)
HALF_VIEW = math.radians(43)  # To each side.
CAMERA_AT = (0.1, 0.0, 0.3)  # From the middle of the axle.


def render(eye: Any, axes: Any, size: tuple[int, int] = (128, 96),
           others: Sequence[Cylinder] = ()) -> Any:
    """Gives uint8 [height, width, 3]. The columns of `axes` point forward, left and up."""
    left, up = np.meshgrid(*((side / 2 - 0.5 - np.arange(side)) / size[0] for side in size))
    forward = np.full_like(up, 0.5 / math.tan(HALF_VIEW))
    dx, dy, dz = ((a * forward + b * left + c * up).astype(np.float32) for a, b, c in axes)
    depth = eye[2] / np.maximum(-dz, 1e-4)
    tile = (np.floor(eye[0] + depth * dx) + np.floor(eye[1] + depth * dy)).astype(int) & 1
    picture = np.where(dz < 0, 115 + 18 * tile, 225).astype(np.uint8)[..., None].repeat(3, -1)
    flat = dx * dx + dy * dy + 1e-9
    for thing in (WALL, *PILLARS.values(), *others):
        x, y = eye[0] - thing.x, eye[1] - thing.y
        middle = -(x * dx + y * dy) / flat
        half_chord = np.sqrt(np.maximum(middle**2 - (x * x + y * y - thing.radius**2) / flat, 0))
        # A ray from above may enter by the lid. The wall is seen from within.
        lid = (eye[2] - thing.height) / np.maximum(-dz, 1e-4)
        at = middle + half_chord if thing is WALL else np.maximum(middle - half_chord, lid)
        hit = ((half_chord > 0) & (0 < at) & (at < depth) & (at <= middle + half_chord)
               & (eye[2] + at * dz <= thing.height + 1e-3))
        depth[hit] = at = at[hit]
        lit = (0.6 * (x + at * dx[hit]) - 0.8 * (y + at * dy[hit])) / thing.radius
        picture[hit] = np.where(at == lid[hit], 1, 0.72 + 0.2 * lit)[:, None] * thing.rgb
    return picture


def axes_of(yaw: float, pitch: float) -> Any:
    """For a camera that looks down by `pitch`."""
    forward = np.array([math.cos(yaw), math.sin(yaw), -math.tan(pitch)]) * math.cos(pitch)
    left = np.array([-math.sin(yaw), math.cos(yaw), 0])
    return np.column_stack([forward, left, np.cross(forward, left)])
