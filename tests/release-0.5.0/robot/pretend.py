"""Pretend hardware: a motor controller on UDP that does as it is told, and a grey camera."""

import math
import socket

import leash

ONE_CODE = b"\x01" + bytes(16)
GREY = (b"\xff\xd8\xff\xdb\x00\x43\x00" + b"\x01" * 64
        + b"\xff\xc0\x00\x0b\x08\x00\x08\x00\x08\x01\x01\x11\x00\xff\xc4\x00\x26\x00" + ONE_CODE
        + b"\x10" + ONE_CODE + b"\xff\xda\x00\x08\x01\x01\x00\x00\x3f\x00\x3f\xff\xd9")


def take_picture() -> bytes:
    return GREY


class Wheels:
    """A real controller runs by itself. This one catches up on its commands when it is read."""

    def __init__(self) -> None:
        self.controller = socket.socket(type=socket.SOCK_DGRAM)
        self.controller.bind(("127.0.0.1", 0))
        self.controller.setblocking(False)
        self.port = socket.socket(type=socket.SOCK_DGRAM)  # Commands go in here.
        self.port.connect(self.controller.getsockname())
        self.x = self.y = self.yaw = self.v = self.w = self.valid_until = 0.0

    def odometry(self) -> list[float]:
        """x, y, yaw, v and w."""
        now = leash.now()
        try:
            while True:
                self.v, self.w, valid_until_us, _ = map(float, self.controller.recv(256).split())
                self.valid_until = valid_until_us / 1e6
                self.yaw += self.w * 0.02
                self.x += self.v * math.cos(self.yaw) * 0.02
                self.y += self.v * math.sin(self.yaw) * 0.02
        except BlockingIOError:
            left = max(0.0, min(1.0, 1 - (now - self.valid_until) / 0.25))  # Its watchdog brakes.
            return [self.x, self.y, self.yaw, self.v * left, self.w * left]
