"""Serves the state of a made-up relay with many robots, as src/ops/state.proto lays it out."""

import http.server
import math
import random
import struct
import sys
import threading
import time
from collections.abc import Callable

INSTRUCTION = '<img src=x onerror="document.title=1"> & 倉庫'
MODEL = '<script>document.title=2</script>'


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def field(number: int, value: int | float | str | bytes) -> bytes:
    if isinstance(value, float):
        return varint(number << 3 | 5) + struct.pack('<f', value)
    if isinstance(value, int):
        return varint(number << 3) + varint(value)
    data = value.encode() if isinstance(value, str) else value
    return varint(number << 3 | 2) + varint(len(data)) + data


def robot_name(index: int) -> str:
    return f'<b>{index}?&#%'


def state(robots: int, seconds: float, *, halted: int = 0, missing_ticks: int = 0,
          dead_servers: int = 0, short: bool = False, held: int = 0, pinned: bool = False,
          just_woke: bool = False, low_disks: int = 0, limited: int = 0, slowed: bool = False,
          signed_off: bool = False, ordered: bool = False, judged: bool = False,
          rolling: int = 0, orders: int = 0) -> bytes:
    """The last robots by name are halted. The first have any other trouble, or are held."""
    draw = random.Random(1)
    parts = [field(1, '<i>relay'), field(2, 1), field(11, int(short)), field(23, int(just_woke))]
    if ordered:
        parts.append(hold_on_half())
    parts.append(limits_and_then_a_hold(orders))
    if judged:
        parts.append(versions_side_by_side())
    if short:
        parts.append(field(19, field(3, robots * 1.75)))
    for place, name in enumerate(sorted(map(robot_name, range(robots)))):
        yaw = draw.uniform(0, 7) + seconds / 10
        stands = place >= robots - halted
        telemetry = (field(1, draw.uniform(0, 800) + 10 * math.sin(yaw))
                     + field(2, draw.uniform(0, 500) - 10 * math.cos(yaw)) + field(3, yaw)
                     + field(7, int(place < missing_ticks)) + field(9, INSTRUCTION)
                     + field(14, 2 * stands) + field(42, 500) + field(160, b'')
                     + (field(13, 9.0) if place < low_disks else b''))
        rates = field(1, 0.5) + field(2, 1.0) + field(3, 0.5)
        if place < rolling:
            telemetry, rates = telemetry + field(520, 7000), field(520, 0.4)
        motion = field(14, 90_000) if place < held else field(4, 4 if stands else place % 4)
        robot = (field(1, name) + field(3, 1) + motion + field(5, place % 50 * 1000)
                 + field(8, telemetry) + field(13, rates)
                 + (field(9, 'v1') + field(11, 1) if pinned else field(11, int(short)))
                 + (field(160, 0.3) if place < limited else b''))
        parts.append(field(20, robot + field(15, field(1, 1))) if signed_off else field(4, robot))
    parts += [field(5, field(1, f's{i}') + field(2, 'v1' if pinned and i < 2 else MODEL)
                    + field(4, 1) + field(7, 3000 * (i < dead_servers))
                    + (field(6, 400) + field(162, 100) if slowed else b''))
              for i in range(robots // 2)]
    return field(1, b''.join(parts))


def hold_on_half() -> bytes:
    """Part of a relay's state: a hold on half of the floor, which one of two robots obeys."""
    area = b''.join(field(4, float(at)) for at in (0, 0, 400, 0, 400, 500, 0, 500))
    order = (field(1, field(2, 7)) + field(3, area)
             + field(4, field(1, '<i>night') + field(2, INSTRUCTION) + field(3, 10**12)))
    robots = (field(4, field(1, f'r{how}') + field(3, 1) + field(how, '00000000-7'))
              for how in (270, 271))
    return field(270, order) + b''.join(robots)


def limits_and_then_a_hold(count: int) -> bytes:
    """Part of a relay's state: so many orders for all robots, a second apart."""
    return b''.join(field(270, field(1, field(2, 100 + i)) + field(2, int(i < count - 1))
                          + field(4, field(2, f'reason {i}') + field(3, 10**12 + 1000 * i)))
                    for i in range(count))


def versions_side_by_side() -> bytes:
    """Part of a relay's state: an hour's work under each of two versions, and a shadow."""
    def work(version: str, *counts: int) -> bytes:
        return field(380, field(1, version) + field(2, b''.join(map(varint, counts))) + field(3, 2))

    shadow = field(1, MODEL) + field(2, 'v1') + field(
        3, struct.pack('<8d', 200, 4, 0, 100, 1, 85, 50, 49))
    return (work('v1', 180_000, 3 * 10**9, 120, 120, 180_000, 0, 1, 170_000)
            + work(MODEL, 180_000, 2 * 10**9, 0, 0, 0, 3, 9, 170_000)
            + field(381, shadow) + field(382, field(1, '<i>gpu') + field(2, MODEL) + field(3, 1)))


def cut_off_relay() -> bytes:
    """To add to a state: one that has run for a minute, and hears nobody."""
    return field(1, field(1, 'lonely') + field(10, 60_000))


def moving(robots: int, **troubles: int) -> Callable[[], bytes]:
    states = [state(robots, second, **troubles) for second in range(6)]
    return lambda: states[abs(int(time.time()) % 10 - 5)]


def timeline() -> bytes:
    """A plan that drives for 50 ms, ten times a second for 32 s. Its frame tells how long ago."""
    # Signed numbers are doubled on the wire.
    return field(1, '<i>relay') + b''.join(
        field(2, field(1, 3) + field(2, 2 * ago_ms) + field(3, 1) + field(4, ago_ms)
              + field(5, 2 * 50))
        for ago_ms in range(32_000, 0, -100))


def serve(state_now: Callable[[], bytes]) -> str:
    """Returns its address. It serves until the program ends."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            body = state_now() if self.path.startswith('/state') else timeline()
            self.send_response(200)
            self.send_header('Content-Length', str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_: object) -> None:
            pass

    server = http.server.ThreadingHTTPServer(('127.0.0.1', 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f'127.0.0.1:{server.server_port}'


if __name__ == '__main__':
    print(serve(moving(int(sys.argv[1]))), flush=True)
    threading.Event().wait()
