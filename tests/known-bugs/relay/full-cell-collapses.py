#!/usr/bin/python3
"""In the simulator, 40 robots with three cameras share two cells. They must drive half as far as on
four, which have air to spare.

--control: eight cells.
"""
from script import CONTROL
from simulated import expect_share, metres

FLEET = """duration_s = 20
limits.expire_after_ms = 1500
robots = {count = 40, views = 2, frame_kb = 33}
servers = {count = 20}
radios = {cells = %d}"""
expect_share(metres(FLEET % (8 if CONTROL else 2)) / metres(FLEET % 4), 0.5,
             "the metres on four cells")
