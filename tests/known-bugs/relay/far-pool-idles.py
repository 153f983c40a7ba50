#!/usr/bin/python3
"""In the simulator, a short pool that batches is 60 ms from its relay. The fleet must drive four
fifths as far as with that pool beside the relay.

--control: 2 ms.
"""
from script import CONTROL
from simulated import expect_share, metres

FLEET = """duration_s = 20
robots = {count = 50, frame_kb = 4, camera_ms = 40}
servers = {count = 4, median_ms = 42, sigma = 0.06, tail_share = 0, batch = 5}
faults = {kind = "link", target = "pool", at_s = 0, delay_ms = %d}"""
expect_share(metres(FLEET % (1 if CONTROL else 30)) / metres(FLEET % 0), 0.8,
             "the metres with a near pool")
